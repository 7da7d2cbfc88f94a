"""Known issues of checks and proofs. Each test asserts the right answer in its last line."""
import pytest

from test_luck import prove_on_steady_blows
from test_other_plays import NO_HEALING, SHIELD, SHIELD_BUG, proof_of
from workshop import INPUT, Workshop, world

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def test_a_patch_that_cures_the_bug_only_for_so_many_hits_is_not_proved(shop):
    proof = proof_of(shop, SHIELD, ("? -5 :", "? (hits < 1000 ? 0 : -5) :"), 900, SHIELD_BUG,
                     *shop.check(NO_HEALING))
    assert proof["verdict"] != "proved"


def test_nor_is_one_that_makes_the_bug_far_rarer(shop):
    game = world("bool misfired = false; uint64_t dice = 7;", """
        dice = dice * 6364136223846793005 + 1442695040888963407;
        misfired = !actions.empty() && (dice >> 33) % 100 == 0;""")
    proof = proof_of(shop, game, ("% 100 ", "% 100000007 "), 900,
                     [(step, INPUT, 1, "fire") for step in range(601, 901)],
                     *shop.check("expect(not w.misfired)"))
    assert proof["verdict"] not in ("proved", "not_reproduced")


def test_nor_one_that_rests_on_what_an_allowed_call_gives(shop):
    game = world("int hp = 100;", "getpgrp(); if (n == 280) hp -= 200; if (hp < 0) abort();",
                 headers=["unistd.h"])
    shop.env["TICKREC_ALLOW_IMPORTS"] = "getpgrp"
    proof = proof_of(shop, game, ("hp -= 200", "hp -= getpgrp() > 1 ? 200 : 0"), 300, (), lead=50,
                     crashes=True)
    assert proof["verdict"] != "proved"


def test_nor_one_that_fails_when_its_disk_does(shop, monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    patch = ("? -5 :", '? (close(creat("saved", 0600)) == 0 ? 0 : -5) :')
    proof = proof_of(shop, "#include <fcntl.h>\n#include <unistd.h>\n" + SHIELD, patch, 900,
                     SHIELD_BUG, *shop.check(NO_HEALING))
    assert proof["verdict"] != "proved"


def test_a_fix_with_new_state_is_proved_on_steady_inputs(tmp_path):
    proof = prove_on_steady_blows(tmp_path, 4, "blows == 10", "++cures < 0", "damage = 1;",
                                  "damage = 1, cures = 0;", "blows == 10",
                                  "blows == 10 && actions.size() > 0")
    assert proof["verdict"] == "proved"


def test_so_is_the_fix_of_a_bug_that_a_timer_sets_off(tmp_path):
    assert prove_on_steady_blows(tmp_path, 1, "n == 10", "false")["verdict"] == "proved"
