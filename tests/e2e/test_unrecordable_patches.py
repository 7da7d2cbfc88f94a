"""No verdict rests on a call that fails only because a re-run is in a sandbox."""
import pytest

from harness import INCONCLUSIVE
from workshop import Workshop, edited, world

# It calls what no room records too, and earlier in each step.
GAME = world("int hp = 100;", "getppid(); if (n == 80) { /* more */ }", headers=["unistd.h"])
PIPE = "int ends[2]; if (pipe(ends) == 0) hp = 1;"


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def test_a_patch_that_calls_what_no_room_records_gets_no_verdict(shop):
    original, patch, harmless = shop.build_all(GAME, edited(GAME, "/* more */", PIPE),
                                               edited(GAME, "/* more */", "getppid();"))
    shop.env = {**shop.env, "TICKREC_ALLOW_IMPORTS": "getppid"}
    rerun = ["rerun", shop.play(original, 100, lead=50), "--build"]
    del shop.env["TICKREC_ALLOW_IMPORTS"]
    assert "calls pipe" in shop.json(*rerun, patch, code=INCONCLUSIVE)["reason"]
    shop.tickrec(*rerun, harmless)
    shop.env["TICKREC_ALLOW_IMPORTS"] = "getppid,pipe"
    shop.tickrec(*rerun, patch)


def test_nor_does_one_that_calls_what_the_original_only_imports(shop):
    source = edited(GAME, "getppid();", f"if (n == 1000) {{ {PIPE} }}")
    report = shop.try_patch(source, "/* more */", PIPE)
    assert report["verdict"] == "inconclusive" and "calls pipe" in report["reason"]
