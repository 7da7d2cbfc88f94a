"""Each asserts the right answer where docs/known-issues.md says that there is another."""
import pytest

from test_obligations import (CORPSES, EACH_SHOT, LARGER_POOL, LOBBY, NO_HARM, POOL, ROCKET, SHOTS,
                              VISITS, verdicts_of)
from workshop import JOIN, LEAVE, Workshop, edited, world

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def test_a_patch_that_lacks_only_its_own_past_is_not_said_to_differ_in_the_window(shop):
    game = world("std::vector<int> hits; int lost = 0;", "/* more */", headers=["vector"])
    report = shop.try_patch(game, "/* more */",
                            "if (n == 5) hits.reserve(64); lost += n > 60 && !hits.capacity();")
    assert report["verdict"] == "equivalent"


def test_another_roll_is_not_proved_if_the_sessions_start_is_gone(shop):
    game = world("int harm = 0, dice = 0;", "if (n == 36'950) harm = (dice + 0) % 4 == 0;")
    original, patch = shop.build_all(game, edited(game, "+ 0", "+ 1"))
    file = shop.play_without_start(original, 37_000)
    assert shop.prove(file, patch, *shop.check(NO_HARM))["verdict"] == "inconclusive"


def test_nor_is_a_leak_that_is_put_off_if_the_leavers_join_is_gone(shop):
    original, patch = shop.build_all(CORPSES, edited(CORPSES, "> 4", "> 5"))
    file = shop.play_without_start(original, 3000, VISITS)
    assert shop.prove(file, patch, *shop.check(NO_HARM))["verdict"] == "inconclusive"


def test_nor_is_one_whose_leave_came_before_the_window(shop):
    game = world("int harm = 0, corpses = 0, dying[6] = {};", """
        for (const auto& action : actions)
          if (action.kind == TICKREC_ACTION_LEAVE) dying[action.client] = 1200;
        for (int& steps : dying)
          if (steps > 0 && --steps == 0) harm = ++corpses > 4;""")
    visits = [*((5, JOIN, client, "x") for client in range(1, 6)),
              *((100 * client, LEAVE, client, "x") for client in range(1, 5)),
              (1750, LEAVE, 5, "x")]
    assert verdicts_of(shop, game, [("> 4", "> 5")], 3000, visits,
                       *shop.check(NO_HARM)) == ["inconclusive"]


def test_a_larger_pool_is_not_proved_if_the_stamps_are_encoded(shop):
    game = edited(POOL, "/* stamp */", """
        const int stamp = tickrec::data_of(action).size();
        if (stamp <= newest) continue;
        newest = stamp;""")
    shots = [(step, kind, client, "x" * step) for step, kind, client, _ in SHOTS]
    assert verdicts_of(shop, game, [LARGER_POOL], 250, shots,
                       *shop.check(EACH_SHOT)) == ["inconclusive"]


def test_a_marked_failure_among_many_of_another_bug_is_not_proved_by_luck(shop):
    game = world("int harm = 0, dice = 0;", """
        harm = 0;
        if (n % 20 == 0 && n < 200) harm = 1;
        if (n == 410) harm = !dice;""")
    assert verdicts_of(shop, game, [("harm = 1;", "++dice;")], 430, [], *shop.check(NO_HARM),
                       "--from", 0) == ["inconclusive"]


def test_a_fix_is_not_doubted_for_a_closed_lobby_whose_check_needs_its_players_to_act(shop):
    game = edited(LOBBY, "/* late */", "++refused;", "/* after */", """
        for (const auto& action : actions) has_acted |= action.kind == TICKREC_ACTION_INPUT;
        if (n > 940 && !has_acted) harm = 1;""", "int harm", "bool has_acted = false; int harm")
    assert verdicts_of(shop, game, [("harm = 2", "harm = 0")], 950, ROCKET, *shop.check(NO_HARM),
                       lead=950) == ["proved"]
