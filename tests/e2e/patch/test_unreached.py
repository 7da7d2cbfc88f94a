"""A block that no pointer leads to may be state all the same."""
import functools

import pytest

from duel import Desk
from harness import BUILD

WAYS = ["offset", "scrambled", "stale", "mapped"]


def smuggler(variant):
    return BUILD / "tests" / "rerun" / f"smuggler_{variant}.so"


@pytest.fixture(scope="module")
def rerun(tmp_path_factory):
    desk = Desk(tmp_path_factory.mktemp("desk"))
    recording = functools.cache(lambda way: desk.record(way, smuggler("original")).file)

    def run(way, patch, *flags):
        return desk.json("rerun", recording(way), "--build", smuggler(patch), *flags, code=None)
    return run


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("patch", ["swapped_crates", "blip", "depot"])
def test_a_patch_that_changes_one_is_inconclusive(rerun, way, patch):
    report = rerun(way, patch)
    assert report["verdict"] == "inconclusive"
    for reason in report["from_step_0"], report["reason"]:
        assert "in step 150" in reason and "no pointer leads to" in reason


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("patch", ["original", "unoptimised"])
def test_a_patch_that_leaves_them_alone_makes_no_difference(rerun, way, patch):
    report = rerun(way, patch)
    assert (report["verdict"], report["from_step_0"]) == ("identical", None), report


def test_one_that_may_hold_a_changed_type_is_not_handed_over(rerun):
    report = rerun("offset", "swapped_fields", "--ignore", "(unreached)")
    assert report["verdict"] == "identical"
    assert "no pointer leads to has no known type" in report["from_step_0"]


def test_a_leak_counts_only_if_both_builds_have_it_and_can_be_ignored(rerun):
    assert rerun("offset", "no_leak")["verdict"] == "identical"
    assert "--ignore '(unreached)'" in rerun("offset", "other_leak")["advice"]
    report = rerun("offset", "other_leak", "--ignore", "(unreached)")
    assert (report["verdict"], report["not_compared"]) == ("identical", ["(unreached) (ignored)"])


def test_the_same_leaks_in_other_places_make_no_difference(rerun):
    report = rerun("litter", "drafts", "--from", 0)
    assert report["verdict"] == "identical", report
    report = rerun("litter", "other_litter", "--from", 0)
    assert report["verdict"] == "inconclusive" and "in step 150" in report["reason"]
