"""What is recorded is the program that was named, as the dynamic loader would run it."""
import pytest

from harness import COULD_NOT_RUN, DIFFERS, run

MAIN = '#include <stdio.h>\nint value(void);\nint main(void) { printf("%d\\n", value()); }'
SHARED = "$CC -shared rules.o -o librules.so && $CC main.o -L. -lrules $HERE -o server"


def shell(servers, script, **sources):
    for name, text in sources.items():
        (servers.folder / f"{name}.c").write_text(text)
    env = {**servers.env, "CC": "tickrec-cc --server gcc", "HERE": "-Wl,-rpath,$ORIGIN",
           "CXX": "tickrec-cc --server g++ -x c++"}
    run("bash", "-ec", script, env=env, cwd=servers.folder)


def make(servers, value, link):
    shell(servers, f"echo '#define VALUE {value}' >'my value.h'; $CC -c main.c rules.c; {link}",
          main=MAIN, rules='#include "my value.h"\nint value(void) { return VALUE; }')


def test_a_rebuilt_library_is_linked_again(servers):
    make(servers, 1, SHARED)
    assert servers.record(servers.folder / "server").stdout == "1\n"
    assert "Linking" not in servers.record(servers.folder / "server").stderr
    make(servers, 2, "$CC -shared rules.o -o librules.so")
    assert servers.record(servers.folder / "server").stdout == "2\n"


@pytest.mark.parametrize("link", [
    "$CC main.o rules.o -o server", "$CC main.c rules.c -o server", SHARED,
    "ar rc librules.a rules.o && $CC main.o -L . -lrules -o server",
    "ar rcT librules.a rules.o && $CC main.o librules.a -o server",
    "ar rc librules.a rules.o && $CC main.o -Wl,--start-group,librules.a,--end-group -o server",
    "ar rc librules.a rules.o && LIBRARY_PATH=. $CC main.o -Xlinker -lrules -o server"],
    ids=["object", "header", "shared", "archive", "thin", "for the linker", "by a variable"])
def test_a_copy_never_gets_a_later_builds_code(servers, link):
    make(servers, 1, f"{link}; mkdir copy; shopt -s nullglob; cp server *.so copy")
    make(servers, 2, link)
    done = servers.tickrec("record", "--folder", "sessions", "--", servers.folder / "copy/server",
                           code=COULD_NOT_RUN, input="")
    assert "have changed or gone" in done.stderr


def test_libraries_are_set_up_before_their_users(servers):
    def says(name):
        return ('#include <stdio.h>\n__attribute__((constructor)) '
                f'static void start(void) {{ puts("{name}"); }}\n')
    shell(servers, """$CC -shared base.c -o libbase.so
          $CC -shared rules.c -L. -lbase $HERE -o librules.so
          $CC main.c -L. -lrules $HERE -o server""", main=says("main") + MAIN,
          base=says("base") + "int base(void) { return 1; }",
          rules=says("rules") + "int base(void); int value(void) { return base(); }")
    assert servers.expect_as_plain(servers.folder / "server").stdout == "base\nrules\nmain\n1\n"


def test_a_module_with_the_programs_name_is_kept(servers):
    make(servers, 1, "$CC main.o rules.o -o server; $CC -shared rules.o -o server.so")
    built = (servers.folder / "server.so").read_bytes()
    done = servers.tickrec("record", "--folder", "sessions", "--", servers.folder / "server",
                           code=COULD_NOT_RUN, input="")
    assert "in the way" in done.stderr and (servers.folder / "server.so").read_bytes() == built


def test_two_libraries_may_link_one_archive(servers):
    make(servers, 1, """ar rc common.a rules.o
         for name in one two; do
           echo "int value(void); int $name(void) { return value(); }" >$name.c
           $CC -shared $name.c common.a -o lib$name.so
         done
         $CC main.o -L. -lone -ltwo $HERE -o server""")
    servers.expect_as_plain(servers.folder / "server")


def test_an_archive_that_was_not_linked_may_change(servers):
    make(servers, 1, f"ar rc librules.a rules.o; {SHARED}; ar r librules.a main.o")
    assert servers.record(servers.folder / "server").stdout == "1\n"


@pytest.mark.parametrize("option", ["-fvisibility=hidden", "", "-Wl,-Bsymbolic", "-O2 -flto"])
def test_two_libraries_have_a_name_in_common(servers, option):
    shell(servers, f"""for n in 1 2; do
            $CC -shared {option} -DN=$n -DGET=get$n part.c -o lib$n.so
          done
          $CC main.c -L. -l1 -l2 $HERE -o server""",
          part='int rate(void) { return N; }\n'
               '__attribute__((visibility("default"))) int GET(void) { return rate(); }',
          main='#include <stdio.h>\nint get1(void), get2(void);\n'
               'int main(void) { printf("%d %d\\n", get1(), get2()); }')
    servers.expect_as_plain(servers.folder / "server")


def test_a_library_is_linked_with_its_own_options(servers):
    shell(servers, """$CC -c weapon.c && ar rc libweapons.a weapon.o
          $CC -shared rules.c -L. -Wl,--push-state,--whole-archive -lweapons \\
            -Wl,--pop-state,--wrap=abs,-soname,librules.so,-z,now -fno-builtin -o librules.so
          $CC -shared weapon.c -o libunused.so
          $CC main.c -L. -Wl,--as-needed -lrules -lunused $HERE -o server""", main=MAIN,
          weapon='#include <stdio.h>\n'
                 '__attribute__((constructor)) static void add(void) { puts("sword"); }',
          rules="int abs(int); int __wrap_abs(int n) { return 7; } "
                "int value(void) { return abs(-1); }")
    assert servers.expect_as_plain(servers.folder / "server").stdout == "sword\n7\n"


def test_an_option_that_cannot_be_followed_is_refused(servers):
    make(servers, 1, SHARED.replace("-shared", "-shared -Wl,-init,value"))
    done = servers.tickrec("record", "--folder", "sessions", "--", servers.folder / "server",
                           code=COULD_NOT_RUN, input="")
    assert "was linked with -init" in done.stderr


def test_a_patch_to_a_librarys_constructor_is_seen(servers):
    def build(start):
        shell(servers, f"$CC -shared -DSTART={start} rules.c -o librules.so\n"
              "$CC main.c -L. -lrules $HERE -o server",
              main="#include <unistd.h>\nint main(void) { usleep(300000); }"
                   "\nextern int gold; int *purse = &gold;",
              rules="int gold; __attribute__((constructor)) static void up(void) { gold = START; }")
    build(1)
    file = servers.record(servers.folder / "server").file
    build(2)
    assert "gold" in servers.tickrec("rerun", file, "--build", "server", code=DIFFERS).stdout


SAYS_ITS_END = """
    #include <pthread.h>
    #include <stdio.h>
    #include <stdlib.h>
    static pthread_t saver;
    static void* save(void*) { return nullptr; }
    static struct Global { ~Global() { puts(NAME " global"); } } global;
    __attribute__((constructor)) static void up() { pthread_create(&saver, 0, save, 0); }
    __attribute__((destructor)) static void down() { pthread_join(saver, 0); puts(NAME " joins"); }
"""


def test_exit_runs_destructor_functions_in_the_loaders_order(servers):
    shell(servers, """$CXX -shared '-DNAME="library"' ends.c -o librules.so
          $CXX '-DNAME="program"' ends.c main.c -L. -Wl,--no-as-needed -lrules $HERE -o server""",
          ends=SAYS_ITS_END, main="int main() {}")
    servers.expect_as_plain(servers.folder / "server")


OPENS_EACH = """
    #include <dlfcn.h>
    #include <stdio.h>
    #include "shared.c"
    int main(int count, char** paths) {
      for (int index = 1; index < count; ++index) {
        void* const module = dlopen(paths[index], RTLD_NOW);
        const int result = ((int (*)())dlsym(module, "play"))();
        dlclose(module);
        printf("%d %d\\n", result, IN_ENGINE);
      }
    }
"""


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
@pytest.mark.parametrize("play, in_engine", [
    ("N + ++own", "0"), ("N + score()", "0"), ("N + ++of_thread + ++zero_of_thread", "0"),
    ("++players()", "players()"), ("++players()", "in_library()"), ("++players()", "0")],
    ids=["global", "archive", "thread-local", "program's", "library's", "inline"])
def test_modules_of_one_name_are_opened_again(servers, compiler, play, in_engine):
    shell(servers, f"""CXX="tickrec-cc --server {compiler}"; mkdir 10 20
          $CC -c score.c && ar rc libscore.a score.o
          $CXX -shared -x c++ engine.c -o libengine.so
          for n in 10 20; do
            $CXX -shared -DN=$n -x c++ game.c -L. -lscore -o $n/game.so
          done
          $CXX -x c++ main.c '-DIN_ENGINE={in_engine}' -rdynamic -L. -Wl,--as-needed -lengine \\
            $HERE -o server""", main=OPENS_EACH,
          shared="inline int& players() { static int count; return count; } int in_library();",
          engine='#include "shared.c"\nint in_library() { return players(); }',
          score="int score(void) { static int frags; return ++frags; }",
          game='#include "shared.c"\nint own; thread_local int of_thread = 5, zero_of_thread;\n'
               f'extern "C" int score(); extern "C" int play() {{ return {play}; }}')
    paths = [servers.folder / f"{n}/game.so" for n in (10, 20)]
    servers.expect_as_plain(servers.folder / "server", *paths, *paths,
                            flags=[f"--module={path}" for path in paths])


@pytest.mark.parametrize("objects, options", [
    ("", "-l:libm.so.6 -lm"), ("-flto", ""), ("", "-Wl,--sort-section,alignment")])
def test_a_library_may_be_linked_with(servers, objects, options):
    make(servers, 1, f"$CC -c {objects} rules.c; " + SHARED.replace("-o lib", f"{options} -o lib"))
    servers.expect_as_plain(servers.folder / "server")


@pytest.mark.parametrize("play, libraries", [
    ("thread_local std::vector<int> seen; seen.push_back(1); return seen.size();", ""),
    ('unsigned char name[9]; return ns_name_pton("a", name, 9) + ns_get16(name);', "-lresolv")],
    ids=["thread-local with a destructor", "library of the system"])
def test_a_module_may_have_a(servers, play, libraries):
    shell(servers, f"$CXX -shared game.c {libraries} -o game.so\n"
          "$CXX -DIN_ENGINE=0 main.c -o server", main=OPENS_EACH, shared="",
          game=f'#include <resolv.h>\n#include <vector>\nextern "C" int play() {{ {play} }}')
    module = servers.folder / "game.so"
    plain = run(servers.folder / "server", module, module, env=servers.env)
    assert servers.record(servers.folder / "server", module, module,
                          flags=[f"--module={module}"]).stdout == plain.stdout


@pytest.mark.parametrize("hiding", [
    "-fvisibility=hidden", "-Wl,--version-script=none.map", "-O2 -flto -fvisibility=hidden -s"])
def test_a_library_does_not_get_a_name_that_the_program_hides(servers, hiding):
    shell(servers, f"""echo '{{ local: *; }};' >none.map; $CC -c {hiding} main.c
          $CC -shared rules.c -o librules.so; $CC {hiding} main.o -L. -lrules $HERE -o server""",
          rules="int level = 1; int rate(void) { return 10; } "
                "int value(void) { return level + rate(); }",
          main=MAIN + "int level = 2; int rate(void) { return 20; }")
    assert servers.expect_as_plain(servers.folder / "server").stdout == "11\n"


COUNTS_SET_UPS = """
    #include <stdio.h>
    int count;
    __attribute__((constructor)) static void up(void) { puts("set up"); }
    int counted(void) { return ++count; }
"""


@pytest.mark.parametrize("of_server, in_engine, opened", [
    ("-lbase", "counted()", "libbase.so"), ("", "0", "game.so"),
    ("-rdynamic", "play()", "game.so")],
    ids=["is the program's library too", "has a library of its own", "has a name of the program"])
def test_a_module_that(servers, of_server, in_engine, opened):
    shell(servers, f"""$CC -shared base.c -Dplay=counted -o libbase.so
          $CC -shared game.c -L. -lbase $HERE -o game.so
          $CC main.c '-DIN_ENGINE={in_engine}' -L. {of_server} $HERE -o server""",
          base=COUNTS_SET_UPS,
          game="int counted(void); int play(void) { return counted(); }",
          main=OPENS_EACH.replace('"play"', '"counted"' if "base" in opened else '"play"'),
          shared="int counted(void); int play(void) { return -1; }")
    module = servers.folder / opened
    servers.expect_as_plain(servers.folder / "server", module, module, flags=[f"--module={module}"])


def test_a_library_may_have_versions_of_a_symbol(servers):
    shell(servers, """echo 'V1 { global: value; local: *; }; V2 { global: value; } V1;' >versions
          $CC -shared rules.c -Wl,--version-script=versions -o librules.so
          $CC main.c -L. -lrules $HERE -o server""", main=MAIN,
          rules='int older(void) { return 1; } __asm__(".symver older, value@V1");\n'
                'int newer(void) { return 2; } __asm__(".symver newer, value@@V2");')
    assert servers.expect_as_plain(servers.folder / "server").stdout == "2\n"


def test_the_first_link_may_fold_functions(servers):
    make(servers, 1, "$CC main.o rules.o -fuse-ld=gold -Wl,--icf=all -o server")
    servers.expect_as_plain(servers.folder / "server")


def test_another_file_of_a_modules_name_is_not_taken_for_it(servers):
    shell(servers, """mkdir 1 2; for n in 1 2; do $CC -shared -DN=$n game.c -o $n/game.so; done
          $CC main.c -o server""", game="int play(void) { return N; }", main="""#include <dlfcn.h>
              int main(int count, char** paths) { return dlopen(paths[1], RTLD_NOW) ? 0 : 7; }""")
    done = servers.record(servers.folder / "server", servers.folder / "2/game.so", code=7,
                          flags=[f"--module={servers.folder}/1/game.so"])
    assert "2/game.so, which was not named with --module" in done.stderr
    servers.expect_exact(done.file)


def test_but_an_installed_copy_is(servers):
    shell(servers, """$CC -shared game.c -o game.so; $CC -DIN_ENGINE=0 main.c -o server
          install -Ds game.so lib/game.so""", main=OPENS_EACH, shared="",
          game="int play(void) { return 1; }")
    servers.expect_as_plain(servers.folder / "server", servers.folder / "lib/game.so",
                            flags=[f"--module={servers.folder}/game.so"])


@pytest.mark.parametrize("compiler", ["gcc", "clang-19"])
def test_cmake_may_optimise_across_a_static_library(servers, compiler):
    (servers.folder / "CMakeLists.txt").write_text("""cmake_minimum_required(VERSION 3.20)
        project(server C)
        set(CMAKE_INTERPROCEDURAL_OPTIMIZATION ON)
        add_library(rules STATIC rules.c)
        add_executable(server main.c)
        target_link_libraries(server rules)""")
    make(servers, 1, f"CC='tickrec-cc --server {compiler}' cmake -G Ninja . && ninja")
    servers.expect_as_plain(servers.folder / "server")


def two_modules_with_a_library(servers, base, game):
    shell(servers, """$CC -shared base.c -o libbase.so; $CC -DIN_ENGINE=0 main.c -o server
          for n in 1 2; do $CC -shared -DN=$n game.c -L. -lbase $HERE -o game$n.so; done""",
          main=OPENS_EACH, shared="", base=base, game=game)
    return [f"--module={servers.folder}/game{n}.so" for n in (1, 2)]


def test_a_library_shares_its_singleton_with_the_second_of_two_modules(servers):
    singleton = "__attribute__((weak)) int count; int counted(void);"
    flags = two_modules_with_a_library(
        servers, singleton + "int counted(void) { return count; }",
        singleton + "int play(void) { count += N; return counted(); }")
    servers.expect_as_plain(servers.folder / "server", servers.folder / "game2.so", flags=flags)


def test_a_library_may_call_back_into_either_of_two_modules(servers):
    flags = two_modules_with_a_library(
        servers, "int rule(void); int ask(void) { return rule(); }",
        "int ask(void); int rule(void) { return N; } int play(void) { return ask(); }")
    servers.expect_as_plain(servers.folder / "server", servers.folder / "game2.so",
                            servers.folder / "game1.so", flags=flags)


def test_one_that_has_the_address_of_eithers_variable_is_refused(servers):
    flags = two_modules_with_a_library(
        servers, "extern int rule; int* rules = &rule; int ask(void) { return *rules; }",
        "int ask(void); int rule = N; int play(void) { return ask(); }")
    done = servers.tickrec("record", *flags, "--", servers.folder / "server", code=COULD_NOT_RUN)
    assert "address of rule, which two of its modules define" in done.stderr


def test_a_module_outranks_a_library_that_another_module_needs_too(servers):
    flags = two_modules_with_a_library(
        servers, "int rule(void) { return 0; } int ask(void) { return rule(); }",
        "int ask(void); int rule(void) { return N; } int play(void) { return ask(); }")
    servers.expect_as_plain(servers.folder / "server", servers.folder / "game2.so", flags=flags)


def test_a_static_of_the_program_leaves_a_librarys_global_its_name(servers):
    shell(servers, "$CC -shared rules.c -o librules.so; $CC main.c -L. -lrules $HERE -o server",
          rules="int level = 7; int value(void) { return level; }",
          main=MAIN + "static int level; int* own = &level;")
    file = servers.record(servers.folder / "server").file
    assert servers.tickrec("inspect", file, "level").stdout.split()[-1] == "7"


def test_a_library_and_an_archive_of_the_system_may_both_use_stdout(servers):
    shell(servers, """$CC -shared rules.c -o librules.so
          $CC main.c -L. -lrules -l:liblua5.4.a -lm $HERE -o server""",
          main=MAIN + "int luaopen_base(void*); void* lua = luaopen_base;",
          rules='#include <stdio.h>\nint value(void) { return fputs("a", stdout) >= 0; }')
    servers.expect_as_plain(servers.folder / "server")


def test_a_modules_exit_handlers_run_as_it_is_closed(servers):
    shell(servers, "$CC -shared game.c -o game.so; $CC -DIN_ENGINE=0 main.c -o server",
          main=OPENS_EACH, shared="",
          game='#include <stdio.h>\n#include <stdlib.h>\nstatic void end(void) { puts("ends"); }'
               "int play(void) { return atexit(end); }")
    module = servers.folder / "game.so"
    servers.expect_as_plain(servers.folder / "server", module, module, flags=[f"--module={module}"])


def test_a_librarys_destructor_may_use_a_module(servers):
    shell(servers, """$CC -shared game.c -o game.so
          $CC -shared "-DGAME=\\"$PWD/game.so\\"" rules.c -o librules.so
          $CC main.c -L. -lrules $HERE -o server""", main=MAIN, game="int stop;",
          rules="""#include <dlfcn.h>
              #include <stdio.h>
              static void* game;
              int value(void) { return (game = dlopen(GAME, RTLD_NOW)) != 0; }
              __attribute__((destructor)) static void down(void) {
                printf("%d\\n", dlsym(game, "stop") != 0);
              }""")
    servers.expect_as_plain(servers.folder / "server", flags=[f"--module={servers.folder}/game.so"])


@pytest.mark.parametrize("level", ["-O0", "-O2"])
def test_two_files_of_a_library_may_use_one_template(servers, level):
    def uses_vector(name, more=0):
        return f"""#include <vector>
            int {name}(int size) try {{
              std::vector<int> all;
              while (size--) all.push_back(size);
              return all.at(2) + {more};
            }} catch (...) {{ return -1; }}"""

    def build(more):
        shell(servers, f"""$CXX {level} -c one.c two.c main.c; CXX=${{CXX% -x*}}
            $CXX -shared one.o two.o -o librules.so; $CXX main.o -L. -lrules $HERE -o server""",
              one=uses_vector("one"), two=uses_vector("two", more), main="""#include <stdio.h>
            #include <unistd.h>
            int one(int), two(int), total;
            int main() {
              for (int size = 0; size < 12; ++size, usleep(34000)) total += one(size) + two(size);
              printf("%d\\n", total);
            }""")

    build(0)
    recorded = servers.expect_as_plain(servers.folder / "server")
    build(1)
    said = servers.tickrec("rerun", recorded.file, "--build", "server", code=DIFFERS).stdout
    assert "total: original" in said and "Tried by a graft" in said
