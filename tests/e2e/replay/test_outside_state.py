"""Games that keep state outside their world, and one that only seems to."""
import pytest

from duel import Desk
from habits import game
from harness import BIN, CHECK_FAILED, DIFFERS, run


@pytest.fixture
def desk(tmp_path):
    return Desk(tmp_path)


def test_the_doctor_accepts_another_files_thread_local(desk):
    assert desk.json("doctor", game("stray"))["verdict"] == "safe"


def test_the_doctor_restores_where_a_marks_rerun_does(desk):
    file = desk.record("combo", game("stray")).file
    desk.tickrec("rerun", file, code=DIFFERS)
    fault, = desk.json("doctor", game("stray"), "--like", file, code=CHECK_FAILED)["findings"]
    assert fault["kind"] == "outside_state" and "at step 110" in fault["what"]


@pytest.mark.parametrize("habit, suspect", [
    ("combo", "stray::combo_start is TICKREC_OUTSIDE"),
    ("pointer", "kept points into memory outside the world")])
def test_a_divergence_names_the_outside_state(desk, habit, suspect):
    file = desk.record(habit, game("stray")).file
    assert suspect in desk.tickrec("rerun", file, code=DIFFERS).stdout


# So a room may not refuse a mark for either.
@pytest.mark.parametrize("habit", ["combo", "pointer"])
def test_a_window_that_does_not_use_the_outside_state_reruns(desk, habit):
    file = desk.record(habit, game("stray"), steps=1000).file
    assert desk.json("rerun", file)["verdict"] == "identical"


@pytest.mark.xfail(strict=True, reason="a room does not see that its world depends on the outside")
@pytest.mark.parametrize("habit", ["combo", "pointer"])
def test_a_mark_that_is_called_saved_reruns(desk, habit):
    said = run(BIN / "duel-server", game("stray"), habit, desk.folder / "room", env=desk.env,
               code=None)
    if "cannot be re-run" not in said.stderr:
        desk.tickrec("rerun", *desk.folder.glob("room/*.tickrec"))
