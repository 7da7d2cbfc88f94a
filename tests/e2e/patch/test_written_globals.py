"""A global that a game keeps writing may be a cache, and some verdicts on patches pay for that."""
import pytest

from harness import DIFFERS
from workshop import Workshop, edited, world

LAST, FIRST, OVERFLOW = 300, 250, 21
OLD = 36_900  # Such a mark does not rest on the checkpoint of step 0.
BANK = world("", "if (n <= 30) g_balance += 5; /* limit */", "int g_balance;")
FIX = edited(BANK, "/* limit */", "if (n <= 30 && g_balance > 100) g_balance = 100;")

open_bug = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/late-set-up.md")


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def rerun_with_fix(shop):
    original, fix = shop.build_all(BANK, FIX)
    return "rerun", shop.play(original, LAST, lead=LAST - FIRST), "--build", fix


def test_a_fix_that_leaves_a_global_otherwise_is_judged_from_step_0(shop, rerun_with_fix):
    # By default the confirmation finds it, and meets no obstacle.
    for flags in [], ["--from", FIRST]:
        report = shop.json(*rerun_with_fix, *flags, code=DIFFERS)
        assert (report["question"], report["first_step"]) == ("session", 0)
        assert report["first_difference"]["step"] == OVERFLOW
    assert [(one["kind"], one["subject"]) for one in report["obstacles"]] == [
        ("static_set_up", "g_balance")]


def test_the_report_says_why_and_a_patch_that_differs_later_keeps_to_from(shop, rerun_with_fix):
    text = shop.tickrec(*rerun_with_fix, "--from", FIRST, code=DIFFERS).stdout
    assert "from step 0" in text and "g_balance" in text
    late = shop.build(edited(FIX, "if (n <= 30) g", f"g_balance += n == {LAST}; if (n <= 30) g"))
    report = shop.json(*rerun_with_fix[:-1], late, "--from", FIRST, code=DIFFERS)
    assert (report["first_step"], report["first_difference"]["step"]) == (FIRST, LAST)


@open_bug
def test_a_harmless_patch_is_identical_though_lost_steps_filled_a_table(shop):
    game = world("long sum = 0;", "if (n < 9) g_table[n] = n; sum += n == 99999;",
                 "int g_table[9];")
    original, harmless = shop.build_all(game, edited(game, "99999", "99998"))
    file = shop.without_start(shop.play(original, OLD, lead=50))
    assert shop.json("rerun", file, "--build", harmless, code=None)["verdict"] == "identical"
