"""A patch's new state has its past, unless the user does without."""
import pytest

from duel import Desk
from harness import BUILD, CHECK_FAILED, DIFFERS, INCONCLUSIVE

PLACES = ["new_global", "new_static", "new_root_field", "new_described_field"]
FLOUR_CHECK = "function check(world) expect(world.flour > 0) end"


def miller(variant):
    return BUILD / "tests" / "rerun" / f"miller_{variant}.so"


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    return Desk(tmp_path_factory.mktemp("desk"))


@pytest.fixture(scope="module")
def young(desk):
    return desk.record("0", miller("original")).file


@pytest.fixture(scope="module")
def old(desk):
    return desk.record_late("0", miller("original"))


@pytest.mark.parametrize("place", PLACES)
def test_a_young_room_gives_new_state_its_past(desk, young, place):
    for flags in [], ["--from", 100]:
        report = desk.json("rerun", young, "--build", miller(place), *flags)
        assert (report["verdict"], report["first_step"]) == ("equivalent", 100)
        assert "pads_used" in report["from_step_0"]
    proof = desk.json("prove", young, "--build", miller(place), "--check",
                      desk.write("flour.lua", FLOUR_CHECK), code=CHECK_FAILED)
    assert proof["verdict"] == "still_fails"


@pytest.mark.parametrize("place", PLACES)
def test_so_does_an_old_one_unless_its_start_is_gone(desk, old, place):
    assert desk.json("rerun", old, "--build", miller(place))["verdict"] == "equivalent"
    case = [desk.without_start(old), "--build", miller(place)]
    for command in ["rerun"], ["prove", "--check", desk.write("flour.lua", FLOUR_CHECK)]:
        report = desk.json(*command, *case, code=INCONCLUSIVE)
        assert "pads_used" in report["reason"]
        assert "rebase" in report["advice"]
    assert desk.json("batch", *case, code=None)["inconclusive"] == 1


@pytest.mark.parametrize("place", PLACES[:2])
def test_the_user_may_do_without_it(desk, old, place):
    case = [old, "--build", miller(place), "--afresh"]
    report = desk.json("rerun", *case, code=DIFFERS)
    assert (report["first_step"], report["first_difference"]["step"]) == (36100, 36160)
    [name] = report["started_afresh"]
    assert name.endswith("pads_used")
    assert f"Started afresh at step 36100: {name}\n" in desk.tickrec("rerun", *case,
                                                                     code=DIFFERS).stdout
    assert desk.json("batch", *case, code=DIFFERS)["failed"] == 1


@pytest.mark.parametrize("place, words", [
    ("new_element", "miller::tallies"), ("new_tuple_element", "notches"),
    ("new_mutable", "kWheelPads"), ("new_thread_local", "thread_local")])
def test_state_that_is_neither_a_field_nor_a_plain_global_gets_its_past(desk, young, place, words):
    report = desk.json("rerun", young, "--build", miller(place))
    assert (report["verdict"], report["first_step"]) == ("equivalent", 100)
    assert words in report["from_step_0"]


def test_a_new_constant_has_no_past(desk, old):
    report = desk.json("rerun", old, "--build", miller("new_constant"), "--from", 36100)
    assert (report["first_step"], report["started_afresh"]) == (36100, [])


def test_a_fix_that_the_patch_undoes_before_the_window_is_not_proved(desk, young, old):
    patch = ["--build", miller("undone_fix"), "--check", desk.write("flour.lua", FLOUR_CHECK)]
    proof = desk.json("prove", young, *patch, code=CHECK_FAILED)
    assert proof["verdict"] == "still_fails" and "passes only if" in proof["from_step_0"]
    assert "from step 0" in desk.json("prove", old, *patch, code=INCONCLUSIVE)["reason"]
    assert "The patch did not play steps 1 to 36100." in desk.tickrec(
        "prove", desk.without_start(old), *patch).stdout


@pytest.mark.parametrize("world_bytes", ["3000000", "20000000"])
def test_a_large_world_shows_an_early_change_from_step_0(desk, world_bytes):
    case = [desk.record(world_bytes, miller("original"), steps=3000).file, "--build"]
    early = ["rerun", *case, miller("early_change")]
    assert desk.json(*early, "--from", 2900)["untried_steps"] == [[1, 2900]]
    for flags in [], ["--from", 0]:
        report = desk.json(*early, *flags, code=DIFFERS)
        assert (report["first_difference"]["step"], report["untried_steps"]) == (2500, [])
    assert desk.json("rerun", *case, miller("new_constant"), "--from", 0)["untried_steps"] == []
