"""No verdict rests on a call that fails only because a re-run is in a sandbox."""
import pytest

from harness import CHECK_FAILED, DIFFERS, INCONCLUSIVE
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


LATER = world("int hp = 100, gold = 0;", "if (n == 70) hp = -1; if (n == 80) { /* more */ }",
              headers=["cstdio", "unistd.h"])
READ = 'if (fopen("bonus", "r")) gold = 1;'


@pytest.mark.parametrize("call, words", [(PIPE, "calls pipe"), (READ, "bonus")])
def test_a_difference_before_such_a_call_stands_and_no_check_passes(shop, call, words):
    original, patch = shop.build_all(LATER, edited(LATER, "= -1", "= 0", "/* more */", call))
    case = [shop.play(original, 100, lead=50), "--build", patch]
    for flags in [], ["--from", 0], ["--from", 60]:
        report = shop.json("rerun", *case, *flags, code=DIFFERS)
        assert report["verdict"] == "differs" and report["first_difference"]["step"] == 70
        assert report["cut_short"]["step"] == 80 and words in report["cut_short"]["reason"]
    assert "Cut short: step 80" in shop.tickrec("rerun", *case, code=DIFFERS).stdout

    for condition in "w.hp >= 0", "w.gold == 0":  # The original fails only the first.
        check = shop.check(f"expect({condition})")
        proof = shop.json("prove", *case, *check, code=INCONCLUSIVE)
        assert words in proof["reason"] and proof["first_difference"]["step"] == 70
        shop.tickrec("rerun", *case, *check, code=INCONCLUSIVE)
        assert shop.json("batch", *case, *check, code=None)["inconclusive"] == 1
    proof = shop.json("prove", *case, *shop.check("expect(w.hp > 0)"), code=CHECK_FAILED)
    assert proof["verdict"] == "still_fails"


def test_a_crash_after_such_a_call_is_not_proved_fixed(shop):
    source = edited(LATER, "if (n == 70)", "if (n == 90) __builtin_trap(); if (n == 70)")
    original, patch = shop.build_all(source, edited(source, "= -1", "= 0", "/* more */", READ))
    proof = shop.prove(shop.play(original, 100, crashes=True), patch)
    assert proof["verdict"] == "inconclusive" and "bonus" in proof["reason"]
