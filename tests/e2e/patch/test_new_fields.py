"""Fields that a patch adds to undescribed types, wherever the game keeps those."""
import re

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


@pytest.mark.parametrize("patch", ["wider", "ranked", "barbed", "signed"])
def test_a_new_field_starts_as_the_patch_starts_it(rerun, patch):
    assert rerun(patch, "--from", 0)["verdict"] == "identical"
    report = rerun(patch, "--from", 800, "--afresh")
    assert (report["verdict"], report["from_step_0"]) == ("identical", None), report


def test_a_counter_that_starts_afresh_does_not_hide_a_difference(rerun):
    for flags in [], ["--from", STRIKE - 5]:
        report = rerun("worn", *flags)
        assert report["from_step_0"] and report["first_difference"]["step"] == STRIKE, report


def test_a_time_that_starts_afresh_is_not_blamed_on_the_patch(rerun):
    report = rerun("oiled", "--from", STRIKE - 3)
    assert report["from_step_0"] and report["verdict"] == "identical", report


@pytest.mark.parametrize("flags", [[], ["--from", 800]])
@pytest.mark.parametrize("patch", ["wider", "promoted"])
def test_a_young_room_gives_a_new_field_its_whole_past(rerun, patch, flags):
    report = rerun(patch, *flags)
    assert re.match(r"armoury::\w+::\w+ is new", report["from_step_0"]), report
    assert report["verdict"] == "identical"


def test_the_elements_of_every_container_get_it(rerun):
    report = rerun("strikes", "--from", STRIKE - 5, "--afresh")
    assert report["from_step_0"] is None and report["first_difference"]["step"] == STRIKE, report
    patched = {field["path"]: field["patched"] for field in report["first_difference"]["fields"]}
    for path in "from_queue", "from_flat", "from_noded", "from_pool":
        assert patched[path] == "7004"


@pytest.mark.parametrize("patch, words", [
    ("dated", "does not always start it with the same value"),
    ("aged", "Blade::age is new"),
    ("tipped", "changes how a slot starts"),
    ("cached", "needs what its new fields would have held by now")])
def test_a_field_that_is_in_doubt_is_played_from_step_0(rerun, patch, words):
    report = rerun(patch, "--from", 800, "--afresh")
    assert words in report["from_step_0"] and report["verdict"] == "identical", report
