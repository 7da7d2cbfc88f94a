"""A patch that orders or hashes a table's keys otherwise is not handed a table in the old order."""
import pytest

from duel import Desk
from harness import BUILD, DIFFERS

GAMES = BUILD / "tests" / "games"


@pytest.fixture(scope="module")
def rerun(tmp_path_factory):
    desk = Desk(tmp_path_factory.mktemp("desk"))
    recording = desk.record("", GAMES / "librarian_original.so").file
    return lambda patch: desk.json("rerun", recording, "--build", GAMES / f"librarian_{patch}.so",
                                   "--from", 100, code=DIFFERS)


@pytest.mark.parametrize("patch, table", [
    ("new_operator", "sorted"), ("new_ranks", "ranked"), ("new_callee", "ranked"),
    ("new_hash", "hashed"), ("new_abseil_hash", "flat")])
def test_a_patch_that_changes_the_order_makes_its_own_table(rerun, patch, table):
    report = rerun(patch)
    assert f"orders or hashes the keys of {table}" in report["from_step_0"]
    assert report["first_difference"]["step"] == 150


def test_a_patch_that_only_moves_that_code_takes_the_table_over(rerun):
    report = rerun("moved")
    assert (report["from_step_0"], report["first_difference"]["step"]) == (None, 170)
