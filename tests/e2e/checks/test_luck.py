"""A patch that only steers play past a bug is not proved, by any command."""
import struct
from xml.etree import ElementTree

import pytest

from duel import Desk
from harness import BUILD, CANNOT_BE_TESTED, DIFFERS, INCONCLUSIVE
from workshop import INPUT, Workshop, edited, world

GAMES = BUILD / "tests" / "rerun"
PURSE_CHECK = 'function check(world) expect(world.purse >= 0, "the purse has %d", world.purse) end'


@pytest.fixture
def desk(tmp_path):
    return Desk(tmp_path)


def steering(desk, draws, variant="original"):
    """A patch that also rolls the dice some more times."""
    library = bytearray((GAMES / f"gambler_{variant}.so").read_bytes())
    struct.pack_into("<Q", library, library.index(b"extra draws:\0") + 16, draws)
    (desk.folder / "patch.so").write_bytes(library)
    return desk.folder / "patch.so"


def bug_in(desk, quirk):
    file = desk.record(quirk, GAMES / "gambler_original.so").file
    return [file] + ([] if quirk == "crash" else ["--check", desk.write("purse.lua", PURSE_CHECK)])


def lucky_ones(desk, bug, tries):
    """Of the patches that only steer, those that pass on the recorded inputs, with their proofs."""
    for draws in range(1, tries + 1):
        proof = desk.json("prove", *bug, "--from", 100, "--build",
                          steering(desk, draws), code=None)
        assert proof["verdict"] != "proved", proof
        patched = proof["patched"]
        if not patched["stop"] and not (patched["check"] or {}).get("failures"):
            yield draws, proof


@pytest.mark.parametrize("quirk", ["", "crash", "curse"])
def test_no_patch_that_only_steers_is_proved(desk, quirk):
    lucky = [proof for _, proof in lucky_ones(desk, bug_in(desk, quirk), 30)]
    assert len(lucky) >= 2
    for proof in lucky:
        assert proof["verdict"] == "inconclusive" and "steered" in proof["reason"]


@pytest.mark.parametrize("quirk", ["", "crash", "curse"])
@pytest.mark.parametrize("draws", [0, 3])
def test_a_real_fix_is_proved_even_if_it_steers_too(desk, quirk, draws):
    proof = desk.json("prove", *bug_in(desk, quirk), "--build", steering(desk, draws, "fixed"))
    assert f"passed {proof['plays_passed']} other plays" in proof["explanation"]
    assert ("the original failed" in proof["explanation"]) == (draws > 0)


def test_a_patch_that_only_makes_the_bug_rare_is_not_proved(desk):
    proof = desk.json("prove", *bug_in(desk, "streak"), "--build", steering(desk, 0, "cautious"),
                      code=INCONCLUSIVE)
    assert "rarer" in proof["reason"]


@pytest.mark.parametrize("quirk", ["", "crash"])
@pytest.mark.parametrize("variant", ["forgiving", "young"])
@pytest.mark.parametrize("draws", [0, 3])
def test_a_patch_that_cures_the_bug_only_at_first_is_not_proved(desk, quirk, variant, draws):
    proof = desk.json("prove", *bug_in(desk, quirk), "--build", steering(desk, draws, variant),
                      code=INCONCLUSIVE)
    assert "goes on for longer" in proof["reason"]


@pytest.mark.parametrize("quirk", ["", "crash"])
def test_a_fix_with_new_state_is_proved_if_the_bug_recurs(desk, quirk):
    desk.tickrec("prove", *bug_in(desk, quirk), "--build", steering(desk, 0, "counting"))


def test_a_bug_that_no_play_meets_twice_proves_only_a_patch_with_no_new_state(desk):
    bug = bug_in(desk, "rare")
    proof = desk.json("prove", *bug, "--build", steering(desk, 0, "forgiving"), code=INCONCLUSIVE)
    assert "debts is new" in proof["reason"]
    desk.tickrec("prove", *bug, "--build", steering(desk, 0, "fixed"))


def test_a_fix_that_avoids_the_checks_case_is_proved_by_plays_that_meet_it_later(desk):
    file = desk.record("", GAMES / "gambler_original.so").file
    check = desk.write("bets.lua", """
        local before = 0
        function check(world)
          if world.purse < 0 or world.purse == before + 1 then expect(world.purse >= 0) end
          before = world.purse
        end""")
    proof = desk.json("prove", file, "--build", steering(desk, 0, "fixed"), "--check", check,
                      "--to", 170)
    assert proof["patched"]["check"]["outcome"] == "never_exercised"


def test_every_command_gives_a_lucky_patch_the_same_verdict(desk):
    bug = bug_in(desk, "")
    _, proof = next(lucky_ones(desk, bug, 30))
    case = [*bug, "--from", 100, "--build", desk.folder / "patch.so"]
    desk.tickrec("prove", *case, code=INCONCLUSIVE)
    assert desk.json("rerun", *case, code=DIFFERS)["proof"] is None

    junit = desk.folder / "out.xml"
    one, = desk.json("batch", *case, "--jobs", 1, "--junit", junit, code=CANNOT_BE_TESTED)["cases"]
    assert (one["outcome"], one["report"]["proof"]) == ("inconclusive", proof["proof"])
    error, = ElementTree.parse(junit).iter("error")
    assert (error.get("type"), error.get("message")) == ("inconclusive", proof["reason"])


GATE = world("int blows = 0, damage = 1; bool is_stuck = false;", """
    for (const auto& action : actions) damage = is_stuck ? 0 : 1, ++blows;
    if (CAUSE) is_stuck = true;""")


def prove_on_steady_blows(folder, period, cause, is_stuck, *edits):
    shop, game = Workshop(folder), edited(GATE, "CAUSE", cause)
    original, patch = shop.build_all(game, edited(game, "= true", f"= {is_stuck}", *edits))
    file = shop.play(original, 60, [(step, INPUT, 1, "hit") for step in range(1, 61, period)])
    return shop.prove(file, patch, *shop.check("expect(w.damage > 0)"))


@pytest.mark.parametrize("period", [1, 4])
def test_a_fix_is_proved_on_inputs_that_no_shift_changes(tmp_path, period):
    assert prove_on_steady_blows(tmp_path, period, "blows == 10", "false")["verdict"] == "proved"


def test_a_patch_that_relies_on_their_rate_is_not(tmp_path):
    proof = prove_on_steady_blows(tmp_path, 1, "blows == 10", "actions.size() == 0")
    assert proof["verdict"] == "inconclusive" and "fails the check" in proof["reason"]


def test_nor_is_one_with_new_state_since_that_bug_may_come_only_once(tmp_path):
    proof = prove_on_steady_blows(tmp_path, 4, "blows == 10", "++cures > 1", "damage = 1;",
                                  "damage = 1, cures = 0;", "blows == 10",
                                  "blows == 10 && actions.size() > 0")
    assert proof["verdict"] == "inconclusive" and "too few to exclude luck" in proof["reason"]


def test_a_bug_that_always_comes_in_one_step_still_looks_like_luck(tmp_path):
    proof = prove_on_steady_blows(tmp_path, 1, "n == 10", "false")
    assert proof["verdict"] == "inconclusive" and "too few to exclude luck" in proof["reason"]
