"""What is recorded is the program that was named, as the dynamic loader would run it."""
import pytest

from harness import COULD_NOT_RUN, run

MAIN = '#include <stdio.h>\nint value(void);\nint main(void) { printf("%d\\n", value()); }'
SHARED = "$CC -shared rules.o -o librules.so && $CC main.o -L. -lrules $HERE -o server"
OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def shell(servers, script, **sources):
    for name, text in sources.items():
        (servers.folder / f"{name}.c").write_text(text)
    env = {**servers.env, "CC": "tickrec-cc --server gcc", "HERE": "-Wl,-rpath,$ORIGIN"}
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
    "ar rcT librules.a rules.o && $CC main.o librules.a -o server"],
    ids=["object", "header", "shared", "archive", "thin"])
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


@OPEN
def test_two_libraries_may_link_one_archive(servers):
    make(servers, 1, """ar rc common.a rules.o
         for name in one two; do
           echo "int value(void); int $name(void) { return value(); }" >$name.c
           $CC -shared $name.c common.a -o lib$name.so
         done
         $CC main.o -L. -lone -ltwo $HERE -o server""")
    servers.expect_as_plain(servers.folder / "server")
