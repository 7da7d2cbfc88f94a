"""All of a patch runs: its set-up, initialisers and assets too. Or else it is inconclusive."""
import pytest

from duel import Desk
from harness import BUILD, CHECK_FAILED, DIFFERS, INCONCLUSIVE, OK

GAMES = BUILD / "tests" / "rerun"
VOICE_CHECK = "function check(world) expect(world.voice >= 0) end"
FIX = {"< -9 then": "<  0 then"}


def gambler(variant):
    return GAMES / f"gambler_{variant}.so"


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    return Desk(tmp_path_factory.mktemp("desk"))


@pytest.fixture(scope="module")
def early(desk):
    return desk.record("", gambler("original")).file


@pytest.fixture(scope="module")
def late(desk):
    return desk.record_late("", gambler("original"))


@pytest.mark.parametrize("variant, step, path, reason", [
    ("new_start", 0, "purse", "how a room is set up"),
    ("new_first_step", 1, "tables", "the room's start"),
    # With the old static it would first differ in step 180, where it changes a rule too.
    ("new_bonus", 60, "tips", "a static's initialiser")])
def test_what_ran_before_the_window_is_run_again(desk, early, late, variant, step, path, reason):
    report = desk.json("rerun", early, "--build", gambler(variant), code=DIFFERS)
    difference = report["first_difference"]
    assert (difference["step"], difference["fields"][0]["path"]) == (step, path)
    assert reason in report["from_step_0"]

    report = desk.json("rerun", late, "--build", gambler(variant), code=INCONCLUSIVE)
    assert report["verdict"] == "inconclusive"
    assert reason in report["reason"] and "--from 0" in report["advice"]


def test_a_patch_that_leaves_set_up_alone_starts_at_the_window(desk, late):
    assert desk.tickrec("rerun", late, "--build", gambler("original")).stdout == (
        "No difference in state or messages, in steps 36100 to 36200.\n")
    other = desk.folder / "other.so"
    other.write_bytes(gambler("original").read_bytes().replace(b"extra draws:", b"other draws:"))
    assert desk.tickrec("rerun", late, "--build", other, "--from", 36100).stdout == (
        "No difference in state or messages, in steps 36100 to 36200, from the recorded world of "
        "step 36100.\nThe patch did not play steps 31 to 36100. With --from 0 it plays them too.\n")


def test_a_value_can_be_ignored(desk, early):
    patch = ["--build", gambler("new_first_step"), "--ignore", "tables"]
    assert desk.json("rerun", early, *patch)["first_step"] == 100
    assert desk.json("batch", early, *patch)["passed"] == 1


@pytest.mark.parametrize("mark", ["early", "late"])
def test_a_build_that_cannot_open_a_room_passes_nothing(desk, request, mark):
    case = [request.getfixturevalue(mark), "--build", gambler("unopenable")]
    check = ["--check", desk.write("true.lua", "function check() expect(true) end")]
    report = desk.json("rerun", *case, code=DIFFERS)
    assert report["verdict"] == "crashed"
    assert "tables are missing" in report["patched"]["stop"]["how"]
    assert desk.json("prove", *case, *check, code=CHECK_FAILED)["verdict"] == "crashed"
    assert desk.json("batch", *case, code=DIFFERS)["failed"] == 1
    assert desk.json("batch", *case, *check, code=None)["failed"] == 1


def test_a_difference_that_moving_code_would_cause_is_not_put_down_to_a_patch(desk):
    file = desk.record("visible hash", BUILD / "tests/games/hoarder_original.so").file
    report = desk.json("rerun", file, "--build", BUILD / "tests/games/hoarder_unoptimised.so",
                       "--from", 0, code=INCONCLUSIVE)
    assert report["verdict"] == "inconclusive"
