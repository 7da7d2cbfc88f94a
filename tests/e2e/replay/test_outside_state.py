"""Games that keep state outside their world, and one that only seems to."""
import pytest

from duel import Desk
from habits import game
from harness import CHECK_FAILED, DIFFERS, wait_until
from workshop import Workshop, edited, serve, world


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


def answer_to_press(cluster, built):
    env = {**cluster.env, "TICKREC_CONFIG": str(cluster.folder / "room.toml"),
           "TICKREC_MACHINE": "rooms"}
    return serve(built, "", 100, (), 50, env).stderr


def test_a_mark_is_not_called_verified_until_it_has_rerun(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1)
    built = Workshop(tmp_path).build(world("int sum = 0;", "sum += n;"))
    assert "not yet verified" in answer_to_press(cluster, built)
    wait_until(lambda: "not yet verified" in cluster.tickrec("marks").stdout, "it is listed so")


def test_once_a_build_has_diverged_its_presses_are_told_so(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    source = world("int sum = 0;", """
        if (tickrec::OutsideWorld outside; true) is_live = getenv("TICKREC_CONFIG") != nullptr;
        sum += is_live;""", "TICKREC_OUTSIDE bool is_live;", ["cstdlib"])
    broken, sound = Workshop(tmp_path).build_all(source, edited(source, "+= is_live", "+= n"))
    assert "not yet verified" in answer_to_press(cluster, broken)
    wait_until(lambda: cluster.json("marks", "--proof", "diverged")["marks"], "it has diverged")
    wait_until(lambda: "did not re-run" in answer_to_press(cluster, broken), "a press is told")
    cluster.gateways[0].stop()
    assert "did not re-run" in answer_to_press(cluster, broken)
    assert "not yet verified" in answer_to_press(cluster, sound)
