"""A room whose build cannot be re-run says so as it opens, and in its answer to F8."""
import pytest

from duel import Desk
from harness import BIN, BUILD, CHECK_FAILED, run, wait_until

AT_START = 'event="this room cannot be re-run"'


def misfit(variant):
    return BUILD / "tests/obstacles" / f"misfit_{variant}.so"


@pytest.fixture
def desk(tmp_path):
    return Desk(tmp_path)


def press_in(desk, variant, quirk):
    """What the room printed. duel-server fails with the answer's text unless that is "saved"."""
    done = run(BIN / "duel-server", misfit(variant), quirk, desk.folder / "room", env=desk.env,
               code=2)
    *earlier, answer = [line for line in done.stderr.splitlines()
                        if AT_START in line or line.startswith("duel-server: ")]
    return "\n".join(earlier), answer


@pytest.mark.parametrize("variant, quirk, why", [
    ("shared_library", "", "the shared library libmisfit_helper.so"),
    ("original", "thread", "leaves a thread of its own running"),
    ("original", "dlopen", "loads a library with dlopen"),
    ("original", "import", "calls getrusage"),
    ("original", "joined_thread", "calls pthread_create"),
    ("original", "allocating_scan", "sscanf with %m"),
    ("environ", "", "environ, which"),
    ("initial_exec", "", "thread_local variables that stay outside"),
    ("descriptors", "", "thread_local variables that stay outside")])
def test_the_room_and_its_answer_say_why(desk, variant, quirk, why):
    at_start, answer = press_in(desk, variant, quirk)
    assert why in at_start
    assert "cannot be re-run" in answer and why in answer


@pytest.mark.parametrize("quirk, why", [
    ("late_thread", "leaves a thread"), ("late_import", "calls getrusage"),
    ("import_in_job", "calls getrusage")])
def test_an_obstacle_that_a_later_step_makes_is_logged_once_and_in_the_answer(desk, quirk, why):
    logged, answer = press_in(desk, "original", quirk)
    assert logged.count(why) == 1 and "step=150" in logged and why in answer


@pytest.mark.parametrize("quirk, allowed", [
    ("", ""), ("scan", ""), ("outside_thread", ""), ("busy_outside_thread", ""),
    ("outside_import", ""),
    ("joined_thread", "pthread_create,pthread_join")])
def test_a_game_that_does_rerun_is_not_accused(desk, quirk, allowed):
    desk.env["TICKREC_ALLOW_IMPORTS"] = allowed
    room = desk.record(quirk, misfit("original"))
    assert desk.json("rerun", room.file)["verdict"] == "identical"


def test_the_mark_is_kept_guarantees_no_step_and_tells_whoever_opens_it(cluster):
    assert cluster.spawn("duel-server", misfit("shared_library"), "", "").wait() == 2
    mark, = wait_until(lambda: cluster.json("marks")["marks"], "the mark is listed")
    assert mark["first_step"] > mark["last_step"] and "libmisfit_helper" in mark["shortened"]
    done = cluster.tickrec("rerun", mark["id"], code=None)
    assert done.returncode != 0 and "Its room said that this mark cannot be re-run" in done.stderr


def test_a_refusal_for_another_reason_says_so_too(make_cluster):
    cluster = make_cluster(budget="50MB", mark_share=0.0001)
    server = cluster.spawn("duel-server", misfit("shared_library"), "", "")
    assert server.wait() == 2
    answer = server.log.read_text().partition("duel-server: ")[2]
    assert "libmisfit_helper" in answer and "tickrec release" in answer


def test_the_doctor_refuses_thread_locals_that_stay_outside(desk):
    report = desk.json("doctor", misfit("initial_exec"), code=CHECK_FAILED)
    assert "thread_local" in [finding["kind"] for finding in report["findings"]]


def test_a_crashs_mark_and_one_by_command_say_so_too(cluster):
    assert cluster.spawn("duel-server", misfit("original"), "import_and_crash", "").wait() != 0
    crash, = wait_until(lambda: cluster.json("marks")["marks"], "the mark is listed")
    assert crash["first_step"] > crash["last_step"] and "calls getrusage" in crash["shortened"]
    assert "calls getrusage" in cluster.tickrec("rerun", crash["id"], code=None).stderr
    late = cluster.tickrec("mark", crash["session"], "--step", 155, code=None)
    assert "calls getrusage" in late.stdout + late.stderr
    early = cluster.tickrec("mark", crash["session"], "--step", 149)
    assert "getrusage" not in early.stdout + early.stderr
