"""A server is built by its own build system, and the doctor says what stands in its way."""
import shutil

import pytest

from harness import BIN, CHECK_FAILED, COULD_NOT_RUN, INCONCLUSIVE, run

PROJECT = {
    "CMakeLists.txt": """
        cmake_minimum_required(VERSION 3.25)
        project(arena C CXX)
        include(CheckFunctionExists)
        check_function_exists(no_such_function HAS_IT)
        if(HAS_IT)
          message(FATAL_ERROR "a missing function was found")
        endif()
        find_package(Threads REQUIRED)
        find_package(ZLIB REQUIRED)
        add_executable(generator generator.c)
        add_custom_command(OUTPUT made.c COMMAND generator > made.c DEPENDS generator)
        add_library(engine SHARED engine.c made.c)
        target_link_libraries(engine PRIVATE ZLIB::ZLIB)
        add_library(rules MODULE rules.c)
        target_link_libraries(rules PRIVATE engine)
        add_executable(arena arena.cpp)
        target_link_libraries(arena PRIVATE engine Threads::Threads ${CMAKE_DL_LIBS})""",
    "Makefile": """
arena: arena.o libengine.so librules.so
\t$(CXX) -no-pie -s -o $@ arena.o -L . -lengine -Wl,-rpath,'$$ORIGIN' -pthread -ldl
made.c: generator
\t./generator > $@
libengine.so: engine.o made.o
\t$(CC) -shared -o $@ $^ -lz
librules.so: rules.o libengine.so
\t$(CC) -shared -o $@ rules.o -L. -lengine
""",
    "generator.c": '#include <stdio.h>\nint main(void) { puts("unsigned long sum = 1;"); }',
    "engine.c": """
        #include <zlib.h>
        extern unsigned long sum;
        unsigned long mix(unsigned char byte) { return sum = crc32(sum, &byte, 1); }""",
    "rules.c": "unsigned long mix(unsigned char); unsigned long play(void) { return mix(1); }",
    "arena.cpp": """
        #include <dlfcn.h>
        #include <iostream>
        #include <thread>
        extern "C" unsigned long mix(unsigned char);
        int main(int, char** arguments) {
          auto* play = (unsigned long (*)())dlsym(dlopen(arguments[1], RTLD_NOW), "play");
          for (int frame = 0; frame < 5; ++frame) {
            // Each takes a step or more, even in a room that stalls and then skips time.
            for (int nap = 0; nap < 6; ++nap)
              std::this_thread::sleep_for(std::chrono::milliseconds(34));
            std::cout << mix(2) << ' ' << play() << '\\n';
          }
        }""",
}


def write_project(servers):
    folder = servers.folder / "my arena"
    folder.mkdir()
    for name, text in PROJECT.items():
        (folder / name).write_text(text)
    servers.env.update(CC="tickrec-cc --server gcc", CXX="tickrec-cc --server g++")
    return folder


def test_cmake(servers):
    source = write_project(servers)
    built = source / "build"
    run("cmake", "-S", source, "-B", built, "-G", "Ninja", "-DCMAKE_BUILD_TYPE=Release",
        env=servers.env)
    run("cmake", "--build", built, env=servers.env)
    module = built / "librules.so"
    servers.expect_as_plain(built / "arena", module, flags=["--module", module])


def test_make_and_a_patch_to_a_module(servers):
    source = write_project(servers)
    run("make", "-C", source, env=servers.env)
    module = source / "librules.so"
    file = servers.expect_as_plain(source / "arena", module, flags=["--module", module]).file

    (source / "rules.c").write_text(PROJECT["rules.c"].replace("mix(1)", "mix(3)"))
    run("make", "-C", source, "librules.so", env=servers.env)
    report = servers.json("rerun", file, "--from", 16, "--build", source / "arena", code=None)
    assert (report["verdict"], report["method"]) == ("differs", "graft")
    assert "sum" in [field["path"] for field in report["first_difference"]["fields"]]

    # The library alone is enough on a machine that has no compiler.
    shutil.copy(source / "arena.so", servers.folder)
    assert "Linking" not in servers.record(servers.folder / "arena.so", module).stderr


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_a_modules_first_values_are_compared_as_values(servers, compiler):
    rules = """
        #include <cstdio>
        const char* names[] = {"ana", "bo"};
        int turn = 1, *last = &turn;
        extern "C" void play() { std::puts(names[++*last % 2]); }"""
    moved = 'const char* spare[40] = {"moves the other texts"};\n' + rules

    def build(name, text):
        module = servers.build_text(f"{name}/rules.cpp", text, "-shared", name=f"{name}/rules.so",
                                    compiler=compiler)
        server = servers.build("module_user.cpp", name=f"{name}/server", compiler=compiler)
        run(BIN / "tickrec-link", server, module, env=servers.env)
        return server

    def verdict_on(name, text):
        return servers.json("rerun", file, "--from", 0, "--build", build(name, text), code=None)

    file = servers.record(build("original", rules), "rules.so", "rules.so").file
    harmless = verdict_on("harmless", moved.replace("int turn", "long turn"))
    assert (harmless["verdict"], harmless["method"]) == ("equivalent", "from_step_0"), harmless
    other = verdict_on("other", moved.replace("turn = 1", "turn = 3"))
    assert [field["path"] for field in other["first_difference"]["fields"]] == ["turn"]


def test_lost_objects_are_named(servers):
    source = write_project(servers)
    run("make", "-C", source, env=servers.env)
    (source / "arena.o").unlink()
    assert "arena.o" in servers.tickrec("record", "--", source / "arena", code=COULD_NOT_RUN).stderr


AWKWARD = """
    #include <dlfcn.h>
    #include <stdio.h>
    #include <sys/socket.h>
    #include <sys/sysinfo.h>
    #include <tickrec/server.h>
    #include <unistd.h>
    int vendors(void);
    struct sysinfo machine;
    void look_at_machine(void) { sysinfo(&machine); }
    int main(int count, char** arguments) {
      printf("%d %d %p\\n", fork(), socket(AF_NETLINK, SOCK_RAW, 0),
             dlopen(arguments[1], RTLD_NOW));
      if (count > 2) look_at_machine();
    #ifdef VENDOR
      if (count > 3) vendors();
    #else
      tickrec_mark(1, NULL, NULL);
    #endif
      const char* answer = NULL;
      while ((answer = tickrec_next_answer(NULL)) == NULL) usleep(10000);
      puts(answer);
    }"""


def test_the_doctor_lists_all_that_stops_a_server(servers):
    vendors = servers.folder / "libvendor.so"
    run("gcc", "-shared", "-xc", "-", "-o", vendors, input="int vendors(void) { return 1; }",
        env=servers.env)
    program = servers.build_text("awkward.c", AWKWARD, "-DVENDOR", "-fno-inline", vendors)
    report = servers.json("doctor", "--steps", 10, "--", program, vendors, code=CHECK_FAILED)
    places = {finding["kind"]: " ".join(finding["places"]) for finding in report["findings"]}
    assert all(finding["remedy"] for finding in report["findings"])
    assert "libvendor.so" in places["shared_library"] and "libvendor.so" in places["module"]
    assert "look_at_machine calls sysinfo" in places["clock"]
    assert "main uses fork" in places["refused_call"] and "family 16" in places["failed_call"]
    assert {"no_f8", "no_decoded_inputs"} < set(places)


def test_the_doctor_does_not_pass_a_server_that_only_printed_its_usage(servers):
    program = servers.build_text("strict.c", """
        #include <unistd.h>
        int main(int count, char** arguments) { while (count > 1) sleep(1); return 2; }""")
    assert "exits with code 2" in servers.tickrec("doctor", program, code=INCONCLUSIVE).stdout
    assert servers.json("doctor", "--", program, "--port=1")["verdict"] == "safe"


def test_a_failed_call_is_logged_and_an_unrecorded_one_spoils_f8(servers):
    program = servers.build_text("awkward.c", AWKWARD)
    done = servers.record(program, program)
    assert done.stdout.startswith("-1 -1 (nil)\nSaved as") and "call=fork" in done.stderr
    servers.expect_exact(done.file)
    answer = servers.record(program, program, "look").stdout
    assert "sysinfo" in answer and "Saved" not in answer


def test_a_library_stays_shared_if_one_that_it_needs_has_an_unfit_archive(servers):
    def make_library(name, text, *options):
        (servers.folder / f"{name}.c").write_text(text)
        for command in (["gcc", "-c", "-fPIC", f"{name}.c"],
                        ["ar", "rc", f"lib{name}.a", f"{name}.o"],
                        ["gcc", "-shared", f"{name}.o", *options, "-o", f"lib{name}.so"]):
            run(*command, env=servers.env, cwd=servers.folder)

    here = ["-L.", f"-Wl,-rpath,{servers.folder}"]
    (servers.folder / "versions").write_text("OLD { global: *; };")
    make_library("names", 'int encode(void) { return 1; } asm(".symver encode, early@OLD");',
                 "-Wl,--version-script=versions")
    make_library("web", "int encode(void); int fetch(void) { return encode(); }", *here, "-lnames")
    program = servers.build_text("user.c", "int fetch(void); int main(void) { return fetch(); }",
                                 *here, "-lweb")
    findings = servers.json("doctor", "--steps", 5, program, code=CHECK_FAILED)["findings"]
    [[shared]] = [one["places"] for one in findings if one["kind"] == "shared_library"]
    assert shared.endswith("libweb.so")
