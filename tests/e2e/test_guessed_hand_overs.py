"""No verdict rests on what a hand-over can only guess."""
import pytest

from workshop import Workshop, world


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.mark.parametrize("member, before", [("int spawned = 0;", ""), ("", "int spawned;")],
                         ids=["field", "global"])
def test_a_new_variable_does_not_get_the_value_of_a_removed_one(shop, member, before):
    game = world("int x = 0;" + member, "if (n == 35) spawned = n; ++x;", before)
    report = shop.try_patch(game, "int spawned", "int stun", "if (n == 35) spawned = n; ++x;",
                            "if (stun > 0) --stun; else ++x; if (n == 80) stun = 9;")
    assert "whether its stun takes that one's place" in report["from_step_0"]
    assert report["verdict"] == "inconclusive" and "in step 35" in report["reason"]


def test_a_new_enumerator_does_not_get_the_values_of_a_removed_one(shop):
    game = world("Mood mood = kCalm; int x = 0;", "if (n == 35) mood = kBored; ++x;",
                 "enum Mood { kCalm, kBored };")
    report = shop.try_patch(game, "if (n == 35) mood = kBored; ++x;", "x += mood != kStunned;",
                            "kBored", "kStunned")
    assert report["first_difference"]["step"] == 35


def test_a_patch_that_only_renames_takes_the_world_over(shop):
    game = world("int spawned = 0;", "if (n == 35) spawned = n;")
    report = shop.try_patch(game, "spawned", "born")
    assert (report["verdict"], report["from_step_0"]) == ("identical", None)
