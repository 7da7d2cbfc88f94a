"""A server's patch leaves other dead words on its stacks, and is confirmed in parts even so."""
import contextlib
import os

import pytest

from servers import ServerDesk
from workshop import edited

# Each mark keeps a checkpoint 900 steps before it, and the last one's window starts at step 300.
# Its state is in the locals of main(), and each frame leaves litter where the wait's frames go.
SERVER = """
#include <tickrec/game.h>
#include <tickrec/server.h>
#include <unistd.h>
struct game { int frames, position; };
__attribute__((noipa)) int decode(int byte) { return byte; }
__attribute__((noipa)) void frame(struct game* game) {
  volatile int litter[200];
  for (int place = 0; place < 200; ++place) litter[place] = 7;
  int n = ++game->frames, move = decode(1);
  /* more */
  tickrec_put_input(1, &move, sizeof move);
  for (uint32_t player; tickrec_take_input(&player, &move, sizeof move);) game->position += move;
  if (n > 900 && n % 60 == 0) tickrec_mark(n, "tester", "");
}
__attribute__((noipa)) void rest(void) { tickrec_end_step(), usleep(2000); }
int main(void) {
  struct game game = {};
  while (game.frames < 1200) frame(&game), rest();
}"""
LITTER = "= 7;", "= 8;"


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with contextlib.closing(ServerDesk(tmp_path_factory.mktemp("desk"))) as desk:
        yield desk


def build(desk, *edits):
    folder = desk.new_folder()
    return desk.build_text(folder / "server.c", edited(SERVER, *edits), name=folder / "server")


@pytest.fixture(scope="module")
def session(desk):
    return desk.record(build(desk)).file


def rerun(desk, session, patch, jobs=8):
    return desk.json("rerun", session, "--build", patch, f"--jobs={jobs}", code=None)


def test_a_harmless_patch_is_confirmed_in_parts_and_as_on_one_core(desk, session):
    patch = build(desk, *LITTER)
    split, alone = (rerun(desk, session, patch, jobs) for jobs in (8, 1))
    assert (split["verdict"], split["confirmed"]) == ("equivalent", True)
    assert len(split["split_steps"]) > 2 or len(os.sched_getaffinity(0)) == 1
    how = {"times_ms": None, "split_steps": None}
    assert {**split, **how} == {**alone, **how}


@pytest.mark.parametrize("step", [119, 135, 151])
def test_a_local_that_differs_for_one_step_is_found(desk, session, step):
    patch = build(desk, *LITTER, "/* more */",
                  f"game->position += (n == {step}) - (n == {step + 1});")
    split, alone = (rerun(desk, session, patch, jobs) for jobs in (8, 1))
    assert split["verdict"] == "differs" and split["first_difference"] == alone["first_difference"]


def test_it_may_keep_no_count_outside(desk, session):
    patch = build(desk, *LITTER, "struct game {", "TICKREC_OUTSIDE int armed; struct game {",
                  "/* more */", "armed += n == 50; game->position += n == 280 && armed;")
    assert rerun(desk, session, patch)["verdict"] == "differs"


def test_nor_decode_otherwise(desk, session):
    patch = build(desk, *LITTER, "decode(1)", "decode(n == 177 ? 2 : 1)")
    assert rerun(desk, session, patch)["doubt"] == "decoder"


@pytest.mark.parametrize("litter", [LITTER, ()], ids=["in_pairs", "by_hashes"])
def test_nor_take_an_input_sooner_that_an_earlier_interval_has_put(desk, litter):
    """It is put in step 20 and taken in step 250, and no checkpoint has it."""
    take = "for (uint32_t player; tickrec_take_input"
    game = ("  tickrec_put_input(", "  if (n == 20) tickrec_put_input(",
            take, "for (uint32_t player; (n == 1 || n >= 250) && tickrec_take_input")
    session = desk.record(build(desk, *game)).file
    patch = build(desk, *game, *litter, "n >= 250", "n >= 250 || n == 200")
    split, alone = (rerun(desk, session, patch, jobs) for jobs in (8, 1))
    assert split["verdict"] == alone["verdict"] not in ("identical", "equivalent")
