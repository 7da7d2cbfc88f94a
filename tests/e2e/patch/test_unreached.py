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
    assert "in step 150" in report["reason"] and "no pointer leads to" in report["reason"]


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("patch", ["original", "unoptimised"])
def test_a_patch_that_leaves_them_alone_makes_no_difference(rerun, way, patch):
    report = rerun(way, patch)
    assert (report["verdict"], report["from_step_0"]) == ("identical", None), report


def test_one_that_may_hold_a_changed_type_is_made_anew(rerun):
    report = rerun("offset", "swapped_fields", "--ignore", "(unreached)")
    assert report["verdict"] == "equivalent"
    assert "Crate" in report["from_step_0"]


def test_a_leak_counts_only_if_both_builds_have_it_and_can_be_ignored(rerun):
    assert rerun("offset", "no_leak")["verdict"] == "equivalent"
    assert "--ignore '(unreached)'" in rerun("offset", "other_leak")["advice"]
    report = rerun("offset", "other_leak", "--ignore", "(unreached)")
    assert (report["verdict"], report["not_compared"]) == ("equivalent", ["(unreached) (ignored)"])


def test_leaks_in_other_places_are_not_taken_for_the_same(rerun):
    for patch in "drafts", "other_litter":
        assert rerun("litter", patch, "--from", 0)["doubt"] == "unexplained_bytes"
    report = rerun("litter", "drafts", "--from", 0, "--ignore", "(unreached)")
    assert report["verdict"] == "equivalent", report


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_harmless_patch_to_a_game_that_leaks_gets_a_verdict(rerun):
    assert rerun("litter", "drafts", "--from", 0)["verdict"] == "equivalent"
