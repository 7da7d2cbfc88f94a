"""Fields that a patch adds to undescribed types, wherever the game keeps those."""
import pytest

from duel import Desk
from harness import BUILD

GAMES = BUILD / "tests" / "games"
STRIKE = 1100


@pytest.fixture(scope="module")
def rerun(tmp_path_factory):
    desk = Desk(tmp_path_factory.mktemp("desk"))
    recording = desk.record("", GAMES / "armoury_original.so", steps=1120).file

    def run(patch, *flags):
        return desk.json("rerun", recording, "--build", GAMES / f"armoury_{patch}.so", *flags,
                         code=None)
    return run


@pytest.mark.parametrize("flags", [[], ["--from", 0], ["--from", 800, "--afresh"],
                                   ["--from", STRIKE - 3]], ids=str)
@pytest.mark.parametrize("patch", ["wider", "ranked", "barbed", "signed", "promoted", "oiled",
                                   "dated", "aged", "tipped", "cached"])
def test_a_new_field_has_its_whole_past(rerun, patch, flags):
    report = rerun(patch, *flags)
    assert (report["verdict"], report["method"]) == ("equivalent", "from_step_0"), report


def test_a_new_counter_does_not_hide_a_difference(rerun):
    for flags in [], ["--from", STRIKE - 5]:
        report = rerun("worn", *flags)
        assert report["from_step_0"] and report["first_difference"]["step"] == STRIKE, report


def test_the_elements_of_every_container_get_it(rerun):
    report = rerun("strikes", "--from", STRIKE - 5, "--afresh")
    assert (report["first_step"], report["first_difference"]["step"]) == (STRIKE - 5, STRIKE)
    patched = {field["path"]: field["patched"] for field in report["first_difference"]["fields"]}
    for path in "from_queue", "from_flat", "from_noded", "from_pool":
        assert patched[path] == "7004"
