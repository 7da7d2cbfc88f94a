"""Modules that share libraries and singletons are loaded and ended as by the dynamic loader."""
import pytest

from harness import DIFFERS, SOURCE
from test_linking import shell

# Each argument is a letter and a module: to open it, lazily or now, to play it, to close it.
MAIN = """
    #include <dlfcn.h>
    #include <tickrec/server.h>
    #include <cstdio>
    #include <string>
    void* handles[3];
    int result;
    [[gnu::noinline]] void call(void* handle, const char* name) {
      printf("%d\\n", result = ((int (*)())dlsym(handle, name))());
    }
    int main(int count, char** words) {
      for (int index = 1; index < count; ++index) {
        const char order = words[index][0], number = words[index][1];
        void*& handle = handles[number - '0'];
        const std::string path = FOLDER "/game" + std::string(1, number) + ".so";
        if (order == 'l') handle = dlopen(path.c_str(), RTLD_LAZY);
        if (order == 'n') handle = dlopen(path.c_str(), RTLD_NOW);
        if (order == 'p') call(handle, "play");
        if (order == 'c') dlclose(handle);
        for (int step = 0; step < 4; ++step) tickrec_end_step();
      }
    }
"""
ENDS = """
    #include <cstdio>
    #include <vector>
    static struct Global { ~Global() { printf("global of %d\\n", N); } } global;
    [[gnu::destructor]] static void down() { printf("down %d\\n", N); }
    static int own;
"""
RULE = "int rule() { return N; } int ask();"


def build(servers, base, game, compiler="g++", of_server=""):
    shell(servers, f"""CXX="tickrec-cc --server {compiler}"
          $CXX -shared -DN=0 -x c++ base.c -o libbase.so
          for n in 1 2; do $CXX -shared -DN=$n -x c++ game.c -L. -lbase $HERE -o game$n.so; done
          $CXX -shared -DN=3 -x c++ other.c -o libother.so
          $CXX "-DFOLDER=\\"$PWD\\"" -x c++ main.c -L. {of_server} $HERE -o server""",
          main=MAIN, base=ENDS + base, game=ENDS + game, other=ENDS)
    return [f"--module={servers.folder}/game{n}.so" for n in (1, 2)]


def expect_as_plain(servers, flags, *plays):
    for play in plays:
        servers.expect_as_plain(servers.folder / "server", *play.split(), flags=flags)


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
@pytest.mark.parametrize("kind", ["", "thread_local"])
def test_two_modules_with_one_singleton_are_opened_again(servers, compiler, kind):
    flags = build(servers, "", f"""
        inline std::vector<int>& seen() {{ static {kind} std::vector<int> all(9); return all; }}
        inline int& count() {{ static {kind} int plays = 5; return plays; }}
        extern "C" int play() {{
          const int size = N == 2 ? seen().emplace_back(), seen().size() : 0;
          return 1000 * ++own + 100 * ++count() + size;
        }}""", compiler)
    expect_as_plain(servers, flags, "n2 p2 c2 n2 p2 c2", "n2 p2 n1 p1 c1 n1 p1 p2 c2 c1")


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
@pytest.mark.parametrize("both, used", [
    ("int rule() { return N; }", "rule()"), ("int rule = 10 * N;", "++rule"),
    ("int rule() { return N; } static int (*volatile rules)() = rule;", "rules()"),
    ("inline int& rule() { static int count; return count; }", "++rule()")],
    ids=["function", "variable", "table", "singleton"])
def test_a_library_takes_names_from_the_module_that_loaded_it(servers, compiler, both, used):
    flags = build(servers, f"{both} int ask() {{ return {used}; }}", f"""{both} int ask();
        extern "C" int play() {{
          const int asked = ask();
          return 1000 * ++own + 100 * {used} + asked;
        }}""", compiler)
    expect_as_plain(servers, flags, "n2 p2 n1 p1 c2 p1 n2 p2 c1 c2 n1 p1", "l1 l2 c1 p2 l1 p1",
                    "l1 l2 p2 c1 p2 l1 p1")


@pytest.mark.parametrize("inline, in_module", [
    ("inline", "true"), ("inline", "think == idle"), ("", "true"), ("", "think == idle"),
    pytest.param("", "[] { static void (*volatile own)() = idle; return think == own; }()",
                 marks=pytest.mark.xfail(strict=True, raises=AssertionError,
                                         reason="a known issue"))])
def test_a_function_in_a_librarys_table_has_one_address(servers, inline, in_module):
    both = f"{inline} void idle() {{}} extern void (*think)(); int ask();"
    flags = build(servers, both + "void (*think)() = idle; int ask() { return think == idle; }",
                  both + f'extern "C" int play() {{ return idle(), 10 * ask() + ({in_module}); }}')
    expect_as_plain(servers, flags, "n2 p2")


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_only_the_module_that_loaded_the_library_shares_that_address(servers, compiler):
    both = "int idle() { return N; } extern int (*think)();"
    flags = build(servers, both + "int (*think)() = idle;", both + """
        extern "C" int play() {
          int (*volatile mine)() = idle;
          return 1000 * (think == mine) + 100 * think() + 10 * mine() + idle();
        }""", compiler)
    expect_as_plain(servers, flags, "n2 n1 p1 p2 c2 p1 c1 n1 p1 n2 p2", "l1 l2 p2 p1 c1 c2 l2 p2")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_library_takes_a_thread_local_from_its_module(servers):
    both = "thread_local int rule = N; int ask();"
    flags = build(servers, both + "int ask() { return rule; }",
                  both + 'extern "C" int play() { return ask(); }')
    expect_as_plain(servers, flags, "n2 p2")


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
@pytest.mark.parametrize("declared, defined, used", [
    ("int hook();", "int hook() { return 2; }", "hook ? hook() : -1"),
    ("extern int hook;", "int hook = 2;", "&hook ? ++hook : -1"),
    pytest.param("int hook(); static int (*volatile table)() = hook;", "int hook() { return 2; }",
                 "table ? table() : -1", marks=pytest.mark.xfail(
                     strict=True, raises=AssertionError, reason="a known issue"))],
    ids=["function", "variable", "table"])
def test_a_library_finds_no_weak_hook_in_a_module_that_is_not_loaded(servers, compiler, declared,
                                                                     defined, used):
    flags = build(servers, f"[[gnu::weak]] {declared} int ask() {{ return {used}; }}", f"""
        #if N == 2
        {defined}
        #endif
        int ask(); extern "C" int play() {{ return ask(); }}""", compiler)
    expect_as_plain(servers, flags, "n1 p1", "n2 p2 c2 n1 p1 c1 l2 p2", "l1 n2 p2 c1 p2",
                    "n2 n1 c2 p1")


def test_modules_end_in_the_order_of_their_loading_after_the_libraries(servers):
    flags = build(servers, "int ask() { return 0; }",
                  'int ask(); extern "C" int play() { return ask(); }',
                  of_server="-Wl,--no-as-needed -lother")
    expect_as_plain(servers, flags, "n2 n1", "n1 n2", "n1 n2 c1 n1")


def test_a_patch_that_outranks_a_librarys_function_is_grafted(servers):
    base, game = RULE + "int ask() { return rule(); }", 'extern "C" int play() { return ask(); }'
    flags = build(servers, base, "int ask();" + game)
    file = servers.record(servers.folder / "server", "l2", *["p2"] * 9, flags=flags).file
    build(servers, base, RULE + game)
    report = servers.json("rerun", file, "--from", 16, "--build", "server", code=DIFFERS)
    assert report["method"] == "graft" and report["first_difference"]["step"] < 24


def test_a_mark_of_0_2_0_differs_only_by_the_order_of_its_libraries(servers):
    fixtures = SOURCE / "tests/fixtures/f9183b62"
    old = fixtures / "guild.tickrec"
    servers.expect_exact(old)
    shell(servers, f"""cp '{fixtures}/guild.cpp' .; CXX="tickrec-cc --server g++ -O1"
          $CXX -shared -DLIBRARY=smiths -DNUMBER=1 guild.cpp -o libsmiths.so
          $CXX -shared -DLIBRARY=bakers -DNUMBER=2 guild.cpp -o libbakers.so
          $CXX -shared -DMODULE=1 guild.cpp -o one.so; $CXX -shared -DMODULE=2 guild.cpp -o two.so
          $CXX guild.cpp -L. -lsmiths -lbakers $HERE -o server; tickrec-link server one.so two.so
          $CXX guild.cpp say.c -L. -lsmiths -lbakers $HERE -o plain
          test "$(./plain || echo $?)" = 21""",
          say="#include <unistd.h>\nextern int roster; int ends = (_exit(roster), 0);")
    [field] = servers.json("rerun", old, "--build", "server",
                           code=DIFFERS)["first_difference"]["fields"]
    assert (field["path"], str(field["original"]), str(field["patched"])) == ("roster", "12", "21")
    servers.tickrec("rerun", old, "--build", "server", "--ignore", "roster")


@pytest.mark.parametrize("of_server", ["", "-Wl,--no-as-needed -lother"])
def test_a_module_has_what_it_took_from_an_archive_for_its_library(servers, of_server):
    shell(servers, f"""$CC -c rule.c && ar rc librule.a rule.o; $CC -shared base.c -o libbase.so
          $CC -shared rule.o -o libother.so
          $CC -shared game.c -L. -lbase librule.a $HERE -o game1.so
          $CXX "-DFOLDER=\\"$PWD\\"" main.c -L. {of_server} $HERE -o server""", main=MAIN,
          rule="int rule(void) { return 7; }", base="int rule(void); int ask() { return rule(); }",
          game="int ask(void); int play(void) { return ask(); }")
    expect_as_plain(servers, [f"--module={servers.folder}/game1.so"], "n1 p1")


def test_dlsym_gives_a_librarys_own_function_that_a_later_one_outranks(servers):
    shell(servers, """$CC -shared -DN=1 game.c -o game1.so; $CC -shared -DN=2 game.c -o libother.so
          echo >base.c; $CC -shared base.c -L. -Wl,--no-as-needed -l:game1.so $HERE -o libbase.so
          $CXX "-DFOLDER=\\"$PWD\\"" main.c -L. -Wl,--no-as-needed -lbase -lother $HERE -o server
          """, main=MAIN, game="int play(void) { return N; }")
    expect_as_plain(servers, [f"--module={servers.folder}/game1.so"], "n1 p1")
