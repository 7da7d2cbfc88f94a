"""What differs only by the way, and may be no state, is not put down to a patch."""
import pytest

from duel import Desk
from harness import BUILD, INCONCLUSIVE


def porter(variant):
    return BUILD / "tests" / "rerun" / f"porter_{variant}.so"


@pytest.mark.parametrize("habit, original, patch", [
    ("owned", "original", "new_log"), ("untyped", "original", "new_log"),
    ("owned", "typed", "typed_new_log")])
def test_what_an_open_file_has_yet_to_write_settles_nothing(tmp_path, habit, original, patch):
    desk = Desk(tmp_path)
    case = [desk.record(f"{habit} {tmp_path}/log", porter(original)).file, "--build", porter(patch)]
    assert "in step 150" in desk.json("rerun", *case, code=INCONCLUSIVE)["reason"]
    path = "log" if habit == "owned" else "untyped_log"
    assert desk.json("rerun", *case, "--ignore", path)["verdict"] == "equivalent"


def test_nor_does_a_pointer_whose_freed_target_is_used_again_as_the_heaps_part(tmp_path):
    desk = Desk(tmp_path)
    case = [desk.record("dangling", porter("original")).file, "--build", porter("temporary")]
    report = desk.json("rerun", *case, code=None)
    assert report["verdict"] == "inconclusive"
    assert "last_delivered" in report["reason"]
    assert "freed and used again" in report["reason"]
