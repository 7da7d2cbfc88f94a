"""`log`, `diff`, `blame` and `debug` look at all that they speak of."""
import os
import signal
import subprocess

import pytest

from harness import BIN, COULD_NOT_RUN, DIFFERS, wait_until
from workshop import Workshop, edited, engine, world

HANG = world("volatile int stride = 1, now = 0;", """
    now = n;
    if (n == 50) stride = 2;
    if (n == 70) stride = 0;
    while (stride == 0) {}""")


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


def place(source, text):
    return "game.cpp:%d" % (source[:source.index(text)].count("\n") + 1)


@pytest.fixture(scope="module")
def hang(shop):
    """A recording, and a patch of it that hangs in step 70."""
    game, patch = shop.build_all(HANG.replace("== 70", "== 700"), HANG, options=["-O0"])
    return [shop.play(game, 100, lead=60), "--build", patch]


def test_log_ends_at_a_hang(shop, hang):
    logged = shop.json("log", *hang, place(HANG, "now = n"), "--from", 69, "--step-timeout", "3s",
                       code=DIFFERS)
    assert [hit["step"] for hit in logged["hits"]] == [69, 70] and "step 70" in logged["stopped"]


def test_going_back_from_a_hang_finds_its_cause(shop, hang, tmp_path):
    commands = ["set confirm off", "shell touch going", "continue",
                "tickrec print stride", "tickrec watch stride", "reverse-continue", "tickrec when"]
    output = tmp_path / "output"
    with open(output, "w") as out, subprocess.Popen(
            [BIN / "tickrec", "debug", *hang, "--step=70", *[f"--ex={one}" for one in commands]],
            env=shop.env, cwd=tmp_path, stdin=subprocess.DEVNULL, stdout=out, stderr=out,
            start_new_session=True) as debugger:
        try:
            wait_until((tmp_path / "going").exists, "gdb goes on")
            wait_until(lambda: has_spinning_child(debugger.pid), "the game hangs")
            os.killpg(debugger.pid, signal.SIGINT)
            debugger.wait(120)
        finally:
            debugger.kill()
    assert "stride = 0\n" in output.read_text() and "Step 70, of" in output.read_text()


def has_spinning_child(pid):
    """Whether a player of that process has used a second, which no step but a hung one does."""
    def children(parent):
        listed = subprocess.run(["ps", "-o", "pid=,times=,comm=", "--ppid", str(parent)],
                                stdout=subprocess.PIPE, text=True).stdout
        return [row.split() for row in listed.splitlines()]

    return any(int(seconds) >= 1 and "gdb" not in name for _, seconds, name, *_ in children(pid))


def test_log_reads_containers_and_references(shop):
    game = world("std::vector<int> hp{5, 6};", """
        for (int i = 0; i < 2; ++i) {
          const bool is_last = i == 1, &alias = is_last;
          hp[i] += alias;
        }""", headers=["vector"])
    file = shop.play(shop.build(game, options=["-O0"]), 3)
    logged = shop.json("log", file, place(game, "hp[i] +="), "hp[i]", "--if", "alias", "--step", 3)
    assert (logged["hits"], logged["exact"]) == ([{"step": 3, "values": ["8"]}], True)


@pytest.mark.parametrize("level", ["-O0", "-O2"])
def test_log_knows_whether_clang_has_optimised(shop, level):
    file = shop.play(shop.build(HANG, compiler="clang++-19", options=[level]), 3)
    assert shop.json("log", file, place(HANG, "now = n"))["exact"] == (level == "-O0")


def test_a_patch_plays_from_the_windows_start(shop):
    source = world("int shield = 0, now = 0;",
                   "if (n == 60) shield = 5; if (shield) shield -= 2;\nnow = n;")
    game, patch = shop.build_all(source, edited(source, "-= 2", "-= 1"), options=["-O0"])
    flags = [shop.play(game, 100, lead=50), "--build", patch]
    assert shop.json("diff", *flags, 99, 100, "shield")["count"] == 0
    hit, = shop.json("log", *flags, place(source, "now = n"), "shield", "--step", 100)["hits"]
    assert hit["values"] == ["0"]


def test_diff_lists_bytes_of_no_type(shop):
    game = world("void* pool = calloc(64, 1);", "if (n == 9) ((char*)pool)[17] = 1;",
                 headers=["cstdlib"])
    changes = shop.json("diff", shop.play(shop.build(game), 10), 8, 9)["changes"]
    assert [one["path"] for one in changes] == ["pool+16"]


HELD_OUT_OF_SIGHT = {
    "any": ('std::any held = std::string("idle");', 'std::any_cast<std::string&>(held) = "dead";'),
    "two deep": ("void* held = new std::vector<int>{1, 2};", "(*(std::vector<int>*)held)[1] = 7;"),
    "subclass": ("struct Base { int x = 0; }; struct More : Base { int ammo = 0, rest[9]{}; };"
                 "Base* held = new More;", "((More*)held)->rest[8] = 7;"),
    "middle": ("int* held = new int[9]() + 4;", "held[-3] = 7;"),
    "handle": ("uintptr_t held = uintptr_t(new long[4]());", "((long*)held)[2] = 7;"),
    "cursor": ("char buffer[64]{}; char* held = buffer;", "*held++ = 0;")}


@pytest.mark.parametrize("case", HELD_OUT_OF_SIGHT)
def test_diff_lists_what_no_path_names(shop, case):
    fields, change = HELD_OUT_OF_SIGHT[case]
    game = world(fields, f"if (n == 9) {{ {change} }}", headers=["any", "string", "vector"])
    file = shop.play(shop.build(game), 10)
    changes = shop.json("diff", file, 8, 9)["changes"]
    assert changes and all(one["path"].startswith("held") for one in changes)
    assert shop.json("diff", file, 9, 10)["count"] == 0


def test_an_engines_saved_bytes_are_listed_and_not_logged_as_new(shop):
    game = engine("struct Saved { int first; };", "drops.push_back(n);\ndrops[0] = 1;")
    file = shop.play(shop.build(game, options=["-O0", "--tickrec-own-memory"]), 10)
    change, = shop.json("diff", file, 8, 9)["changes"]
    assert change["path"].startswith("(saved state)+") and change["new"].endswith("09000000")
    done = shop.tickrec("log", file, place(game, "drops[0] ="), "first", code=COULD_NOT_RUN)
    assert "owns its memory" in done.stderr


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_blame_names_an_assignment_and_not_its_struct(shop, compiler):
    game = world("Foe one, other{7};", "\nif (n == 9) one = other;",
                 "struct Foe { int hp = 1; std::string name; };\n", ["string"])
    file = shop.play(shop.build(game, compiler=compiler, options=["-O0"]), 10)
    write, = shop.json("blame", file, "one.hp")["writes"]
    assert f"game.cpp:{write['at']['line']}" == place(game, "one = other")
