"""A server's local is still compared if a patch renames it, moves it or gives it another place."""
import contextlib

import pytest

from harness import DIFFERS, INCONCLUSIVE
from servers import ServerDesk
from workshop import edited

SERVER = """
#include <stdio.h>
#include <tickrec/server.h>
int* choose(int* one, int* other, int frame) { return frame == 20 ? other : one; }
int main(void) {
  long score = 0;
  int red = 1, blue = 2;
  int* turn = &red;
  for (int frame = 0; frame < 40; ++frame) {
    if (frame == 30) score += 7;
    turn = choose(&red, &blue, frame);
    tickrec_end_step();
  }
  tickrec_mark(1, "tester", "");
  tickrec_end_step();
}"""


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with contextlib.closing(ServerDesk(tmp_path_factory.mktemp("desk"))) as desk:
        yield desk


def build(desk, source, compiler="gcc", level="-O0"):
    return desk.build_text("server.c", source, level, name=desk.new_folder() / "server",
                           compiler=compiler)


@pytest.mark.parametrize("rewrite, change, step", [
    (("score", "points"), ("+= 7", "+= 8"), 30),
    (("long score", "static long score"), ("+= 7", "+= 8"), 30),
    (("red = 1, blue = 2", "blue = 2, red = 1"),
     ("int* turn = &red", "int* turn = &blue", "choose(&red, &blue", "choose(&blue, &red"), 0)],
    ids=["renamed", "static", "exchanged"])
@pytest.mark.parametrize("compiler", ["gcc", "clang-19"])
def test_a_rewrite_of_a_local_hides_no_change(desk, compiler, rewrite, change, step):
    file = desk.record(build(desk, SERVER, compiler)).file
    rewritten = edited(SERVER, *rewrite)
    desk.tickrec("rerun", file, "--build", build(desk, rewritten, compiler))
    patch = build(desk, edited(rewritten, *change), compiler)
    report = desk.json("rerun", file, "--build", patch, code=INCONCLUSIVE)
    assert f"step {step}:" in report["reason"]


def test_nor_does_a_compiler_that_drops_one_which_the_original_never_changes(desk):
    def optimised(source):
        return build(desk, source, level="-O2")

    game = edited(SERVER, "+= 7", "+= 0", "  tickrec_mark(",
                  '  printf("%ld", score), tickrec_mark(', "turn = choose(&red, &blue, frame);", "")
    file = desk.record(optimised(game)).file
    patch = optimised(edited(game, "(frame == 30) score += 0",
                             "(frame > 30) score = 3 * score + frame"))
    desk.tickrec("rerun", file, "--build", patch, "--to", 35, code=INCONCLUSIVE)


@pytest.mark.parametrize("compiler", ["gcc", "clang-19"])
def test_nor_does_one_that_splits_a_struct_of_a_changed_loop(desk, compiler):
    game = """#include <stdio.h>
        #include <tickrec/server.h>
        volatile int frame;
        __attribute__((noinline)) int hits(void) { return ++frame % 3; }
        int main(void) {
          struct { float x; long health; } boss = {0, 1000};
          while (frame < 40) boss.health -= hits() * 2, boss.x += 0.5f, tickrec_end_step();
          tickrec_mark(1, "tester", ""), tickrec_end_step();
          printf("%ld %g", boss.health, boss.x); /* more */
        }"""
    rerun = "rerun", desk.record(build(desk, game, compiler, "-O2")).file, "--to", 30, "--build"
    for change in ("* 2", "* 50"), ("0.5f,", "0.5f, boss.x *= 3,"):
        desk.tickrec(*rerun, build(desk, edited(game, *change), compiler, "-O2"), code=INCONCLUSIVE)
    desk.tickrec(*rerun, build(desk, edited(game, "/* more */", 'puts("");'), compiler, "-O2"))


@pytest.mark.parametrize("old, new", [
    ("struct { int hp, mp; } game = {0};", "struct { long pad[2]; int hp, mp; } game = {0};"),
    ("int hits = 1;", "_Bool is_verbose = 0;")], ids=["new_field", "other_type"])
def test_but_a_harmless_edit_to_its_locals_passes(desk, old, new):
    game = edited(SERVER, "long score = 0;", """struct { int hp, mp; } game = {0};
        int* health = &game.hp;
        int hits = 1;
        long score = 0;""")
    desk.tickrec("rerun", desk.record(build(desk, game)).file, "--build",
                 build(desk, edited(game, old, new)))


def test_a_local_that_is_renamed_and_retyped_hides_no_change(desk):
    file = desk.record(build(desk, SERVER)).file
    patch = build(desk, edited(SERVER, "long score", "unsigned points",
                               "score += 7", "points += 8"))
    assert desk.json("rerun", file, "--build", patch, code=None)["verdict"] == "inconclusive"


def test_nor_does_one_that_is_renamed_and_widened(desk):
    file = desk.record(build(desk, edited(SERVER, "long score", "int score"))).file
    patch = build(desk, edited(SERVER, "score", "points", "+= 7", "+= 14"))
    assert desk.json("rerun", file, "--build", patch, code=None)["verdict"] != "equivalent"


def test_nor_does_a_flag_of_a_struct_that_the_compiler_splits(desk):
    game = """#include <stdio.h>
        #include <tickrec/server.h>
        int frame;
        __attribute__((noinline)) int hits(void) {
          if (++frame == 40) tickrec_mark(1, "tester", "");
          return frame % 3;
        }
        int main(int count, char** words) {
          struct { long health; int is_angry; } boss = {1000, 0};
          while (frame < 40 + count) {
            boss.health -= hits() * 2;
            if (frame == 10) boss.is_angry = 1;
            tickrec_end_step();
          }
          printf("%ld %d", boss.health, boss.is_angry);
        }"""
    file = desk.record(build(desk, game, level="-O2")).file
    patch = build(desk, edited(game, "frame == 10", "frame == 1000"), level="-O2")
    report = desk.json("rerun", file, "--build", patch, "--to", 30, code=None)
    assert report["verdict"] != "equivalent"


@pytest.mark.parametrize("rewrite", [
    ("long score", "unsigned points", "score +=", "points +="),
    ("long score", "unsigned long points", "score +=", "points +="),
    ("long score = 0;", "static short points;", "score +=", "points +="),
    ("long score = 0;", "int points[2] = {0};", "score +=", "points[1] +="),
    ("long score = 0;", "struct { int points; } tally = {0};", "score +=", "tally.points +=")],
    ids=["narrower", "same_size", "static", "array", "struct"])
def test_a_renamed_and_retyped_local_goes_by_its_values(desk, rewrite):
    rerun = "rerun", desk.record(build(desk, SERVER)).file, "--build"
    rewritten = edited(SERVER, *rewrite)
    desk.tickrec(*rerun, build(desk, rewritten))
    for change in "+= 8", "+= 0":
        patch = build(desk, edited(rewritten, "+= 7", change))
        desk.tickrec(*rerun, patch, code=INCONCLUSIVE)
        desk.tickrec(*rerun, patch, "--from", 35, code=INCONCLUSIVE)  # It has changed by then.


@pytest.mark.parametrize("compiler", ["gcc", "clang-19"])
def test_one_flag_of_an_optimised_loop_does_not_stand_in_for_another(desk, compiler):
    game = """#include <stdio.h>
        #include <tickrec/server.h>
        volatile int frame;
        int main(void) {
          struct { long health; int is_angry, is_awake; } boss = {1000, 0, 1};
          for (; frame < 40; tickrec_end_step()) {
            boss.health -= ++frame % 3;
            if (frame == 10) boss.is_angry = 1;
            if (frame == 20) boss.is_awake = 0;
          }
          tickrec_mark(1, "tester", ""), tickrec_end_step();
          printf("%ld %d %d", boss.health, boss.is_angry, boss.is_awake); /* more */
        }"""
    rerun = "rerun", desk.record(build(desk, game, compiler, "-O2")).file, "--to", 30, "--build"
    for change in ("== 10", "== 1000"), ("== 20", "== 2000"):
        assert desk.tickrec(*rerun, build(desk, edited(game, *change), compiler, "-O2"),
                            code=None).returncode in (DIFFERS, INCONCLUSIVE)
    desk.tickrec(*rerun, build(desk, edited(game, "/* more */", 'puts("");'), compiler, "-O2"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_even_if_both_are_set_together(desk):
    game = """#include <stdio.h>
        #include <tickrec/server.h>
        volatile int frame;
        int main(void) {
          struct { long health; int is_angry, is_awake; } boss = {1000, 0, 0};
          for (; frame < 40; tickrec_end_step()) {
            boss.health -= ++frame % 3;
            if (frame == 10) boss.is_angry = 1;
            if (frame == 10) boss.is_awake = 1;
          }
          tickrec_mark(1, "tester", ""), tickrec_end_step();
          printf("%ld %d %d", boss.health, boss.is_angry, boss.is_awake);
        }"""
    patch = edited(game, "10) boss.is_awake", "1000) boss.is_awake")
    report = desk.json("rerun", desk.record(build(desk, game, level="-O2")).file, "--to", 30,
                       "--build", build(desk, patch, level="-O2"), code=None)
    assert report["verdict"] != "equivalent"
