"""Known issues of rooms and re-runs. Each test asserts the right behaviour in its last line."""
import os

import pytest

from habits import game
from harness import BIN
from test_restored_process import INCLUDES, OWN_MEMORY
from workshop import Workshop, engine, world

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@pytest.fixture
def shop(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Workshop(tmp_path)


def verdict(shop, file):
    return shop.json("rerun", file, code=None).get("verdict")


@pytest.mark.parametrize("habit", ["combo", "pointer"])
def test_a_world_that_depends_on_state_outside_it_reruns(shop, habit):
    assert verdict(shop, shop.record(habit, game("stray")).file) == "identical"


@pytest.mark.parametrize("source, options", [
    (world("unsigned luck = 0;", "unsigned (*volatile read)() = stamp; luck += read();",
           """asm(".text; .byte 0xcc; .hidden stamp; stamp: lfence; rdtsc; ret");
              extern "C" unsigned stamp();"""), []),
    (engine("", "std::thread([&] { drops = {int(__builtin_ia32_rdtsc())}; }).join();",
            "#include <thread>"), OWN_MEMORY)], ids=["in_untyped_assembly", "on_an_engines_thread"])
def test_so_does_one_that_keeps_what_rdtsc_gave(shop, source, options):
    assert verdict(shop, shop.play(shop.build(source, options=options), 100)) == "identical"


def test_an_engine_that_has_read_too_much_needs_no_start(shop):
    (shop.folder / "world").write_text("abcde" * 14_000_000)
    source = engine("", """
        static char bytes[1 << 20];
        static int size = [] {
          int sum = 0;
          for (int file = open("world", 0), more; (more = read(file, bytes, 1 << 20)) > 0;)
            sum += more;
          return sum;
        }();
        drops = {size};""", INCLUDES)
    file = shop.play(shop.build(source, options=OWN_MEMORY), 300, lead=50)
    assert shop.json("rerun", file)["checkpoint_step"] > 0


def test_an_engines_stream_that_appends_keeps_its_own_position(shop):
    built = shop.build(engine("", """
        if (n != 5) return;
        FILE *ours = fopen("log", "a"), *theirs = fopen("log", "a");
        fputs("abc", ours), fflush(ours), fputs("defg", theirs), fflush(theirs);
        if (ftell(ours) != 3) fclose(fopen("wrong", "w"));""", "#include <cstdio>"),
                       options=["--tickrec-own-memory"])
    shop.play(built, 10)
    assert not (shop.folder / "wrong").exists()


def test_a_take_over_repeats_an_engines_chdir(shop, monkeypatch):
    (shop.folder / "data").mkdir()
    (shop.folder / "data/rules").touch()
    built = shop.build(engine("", """
        if (n == 1) chdir("data");
        if (n == 15) puts(access("rules", R_OK) == 0 ? "found" : "missed");""",
                              "#include <unistd.h>\n#include <cstdio>"),
                       options=["--tickrec-own-memory"])
    file = shop.play(built, 10)
    monkeypatch.chdir(shop.new_folder())
    done = shop.tickrec("rerun", file, "--take-over", "--trust", "--", BIN / "duel-server", built,
                        "", shop.new_folder(), 20)
    assert "missed" not in done.stdout


def test_the_doctor_keeps_a_game_from_writing_files(shop):
    left = shop.folder / "left"
    built = shop.build(world("int steps = 0;", f"""
        if (tickrec::OutsideWorld outside; ++steps == 1) creat("{left}", 0600);""",
                             headers=["fcntl.h"]))
    shop.tickrec("doctor", built, code=None)
    assert not left.exists()


def test_a_recording_does_not_show_a_secret_to_whoever_has_the_file(shop):
    shop.env["PASSWORD"] = secret = os.urandom(8).hex()
    built = shop.build(world("std::string password;", 'password = getenv("PASSWORD");',
                             headers=["cstdlib", "string"]))
    file = shop.play(built, 10)
    del shop.env["PASSWORD"]
    assert secret not in shop.tickrec("inspect", file, code=None).stdout


def test_two_rooms_have_two_stack_canaries(shop):
    built = shop.build(world("unsigned long canary = 0;",
                             'asm volatile("mov %%fs:0x28, %0" : "=r"(canary));'))
    first, second = (shop.json("inspect", shop.play(built, 10), "canary")["value"] for _ in "12")
    assert first != second
