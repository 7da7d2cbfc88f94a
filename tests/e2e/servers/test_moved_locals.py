"""A server's local is still compared if a patch renames it, moves it or gives it another place."""
import contextlib

import pytest

from harness import INCONCLUSIVE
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
