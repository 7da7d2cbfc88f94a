"""All of a patch runs: its set-up and initialisers too. Or else it is inconclusive."""
import pytest

from duel import Desk
from harness import BUILD, CHECK_FAILED, DIFFERS, INCONCLUSIVE

GAMES = BUILD / "tests" / "rerun"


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


@pytest.mark.parametrize("variant, step, path, kind", [
    ("new_start", 0, "purse", "set_up"),
    # With the old static it would first differ in step 180, where it changes a rule too.
    ("new_bonus", 60, "tips", "static_set_up")])
def test_what_ran_before_the_window_is_run_again(desk, early, late, variant, step, path, kind):
    for mark in early, late:
        report = desk.json("rerun", mark, "--build", gambler(variant), code=DIFFERS)
        difference = report["first_difference"]
        assert (difference["step"], difference["fields"][0]["path"]) == (step, path)
        assert [obstacle["kind"] for obstacle in report["obstacles"]] == [kind]

    report = desk.json("rerun", desk.without_start(late), "--build", gambler(variant),
                       code=INCONCLUSIVE)
    assert (report["doubt"], report["obstacles"][0]["kind"]) == ("cannot_start", kind)


def test_a_first_step_is_no_set_up(desk, late):
    rerun = ["rerun", late, "--build", gambler("new_first_step")]
    assert desk.json(*rerun, "--from", 36100)["untried_steps"] == [[1, 36100]]
    for flags in [], ["--from", 0]:
        difference = desk.json(*rerun, *flags, code=DIFFERS)["first_difference"]
        assert (difference["step"], difference["fields"][0]["path"]) == (1, "tables")


def test_a_value_can_be_ignored(desk, early):
    patch = ["--build", gambler("new_first_step"), "--ignore", "tables", "--from", 0]
    assert desk.json("rerun", early, *patch)["verdict"] == "equivalent"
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


def test_a_hash_of_an_address_is_the_same_after_a_graft(desk):
    file = desk.record("visible hash", BUILD / "tests/games/hoarder_original.so").file
    report = desk.json("rerun", file, "--build", BUILD / "tests/games/hoarder_unoptimised.so",
                       "--from", 0)
    assert report["verdict"] == "identical"
