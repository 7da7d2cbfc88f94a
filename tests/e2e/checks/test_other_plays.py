"""A proof's other plays pass, fail or say nothing, and each is one that a room could have had."""
import pytest

from workshop import (BACKEND, CUSTOM, INPUT, JOIN, LEAVE, LUA_HOST, Workshop, edited, engine,
                      world)

SHIELD = world("int shield = 0, hits = 0; float damage = 0; volatile int* guild = nullptr;", """
    if (shield > 0) --shield;
    damage = 0;
    for (const auto& action : actions) {
      if (tickrec::data_of(action) == "shield") shield = 20;
      if (tickrec::data_of(action) == "hit") damage = shield > 0 ? -5 : 10, ++hits;
    }
    /* more */""")
SHIELD_FIX = ("? -5 :", "? 0 :")
SHIELD_BUG = [(800, INPUT, 1, "shield"), (805, INPUT, 1, "hit")]
NO_HEALING = "expect(w.damage >= 0)"

BOSS = world("Boss* boss = new Boss; int gold = 0, bar = 0;", """
    bar = boss->hp;
    if (actions.size() >= 3) delete boss, boss = nullptr;
    gold += boss->loot;""", "struct Boss { volatile int hp = 30, loot = 5; };", ["unistd.h"])
BOSS_HALF_FIX = ("gold += boss", "if (boss) gold += boss")
BOSS_FIX = (*BOSS_HALF_FIX, "bar = boss", "if (boss) bar = boss")
THREE_AT_ONCE = [(1000, INPUT, client, "hit") for client in (1, 2, 3)]


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def proof_of(shop, game, patch, steps, actions, *flags, **options):
    original, patched = shop.build_all(game, edited(game, *patch))
    return shop.prove(shop.play(original, steps, actions, **options), patched, *flags)


@pytest.mark.parametrize("crash, verdict, words", [
    ("n == 200", "crashed", "does not finish"), ("hits == 5", "inconclusive", "for longer")])
def test_a_fix_that_brings_a_crash_is_not_proved(shop, crash, verdict, words):
    proof = proof_of(shop, SHIELD, (*SHIELD_FIX, "/* more */", f"if ({crash}) *guild = 1;"),
                     900, SHIELD_BUG, *shop.check(NO_HEALING))
    assert proof["verdict"] == verdict and words in proof["explanation"]


def test_a_crash_that_the_original_has_too_is_not_held_against_a_fix(shop):
    game = edited(SHIELD, "/* more */", "if (hits == 5) *guild = 1;")
    proof = proof_of(shop, game, SHIELD_FIX, 900, SHIELD_BUG, *shop.check(NO_HEALING))
    assert proof["verdict"] == "proved"


@pytest.mark.parametrize("check, words", [
    ('expect(w.damage >= 0, "%d", w.damage)', "fails the check"),
    ("expect(w.damage >= 0 or w.damage ~= -5 and w.guild.name)", "cannot be checked")])
def test_an_error_in_the_check_is_no_pass(shop, check, words):
    patch = ("? -5 :", "? (n == 805 ? 0 : -2.5) :")
    proof = proof_of(shop, SHIELD, patch, 900, SHIELD_BUG, *shop.check(check))
    assert proof["verdict"] == "inconclusive" and words in proof["reason"]


@pytest.mark.parametrize("reads", ["", 'if (access("flag", F_OK) == 0) gold = 0;'])
def test_a_crash_that_is_put_off_by_one_step_is_not_fixed(shop, reads):
    game = edited(BOSS, "bar = boss", reads + "bar = boss")
    original, half, whole = shop.build_all(game, edited(game, *BOSS_HALF_FIX),
                                           edited(game, *BOSS_FIX))
    file = shop.play(original, 1100, THREE_AT_ONCE, crashes=True)
    proof = shop.prove(file, half)
    assert proof["verdict"] == "inconclusive" and "crashed in step" in proof["reason"]
    assert shop.prove(file, whole)["verdict"] == "proved"


def test_a_patch_that_cannot_be_followed_past_the_crash_is_not_proved(shop):
    patch = (*BOSS_HALF_FIX, "bar = boss", 'if (!boss) access("next", F_OK); bar = boss')
    proof = proof_of(shop, BOSS, patch, 1100, THREE_AT_ONCE, crashes=True)
    assert proof["verdict"] == "inconclusive" and "reads from next" in proof["reason"]


@pytest.mark.parametrize("spoilt", ["", "if (n == 5) ++tips;"])
def test_a_failure_stands_when_the_patch_is_tried_from_earlier(shop, spoilt):
    # Only a play that starts at the window has nothing but these two inputs in its first lap.
    game = world("int opened = 0, paid = 0, tips = 0;", """
        for (const auto& action : actions) {
          if (tickrec::data_of(action) == "open") ++opened, paid += 2;
          if (tickrec::data_of(action) == "oil") tips = n;
        }""")
    patch = ("paid += 2", "paid += n > 1500 && tips < 1500 && opened > 3 ? 2 : 1",
             "for (const", spoilt + "for (const")
    actions = [(1100, INPUT, 1, "oil"), (1900, INPUT, 1, "open")]
    original, patched = shop.build_all(game, edited(game, *patch))
    case = [shop.play(original, 2000, actions), patched, *shop.check("expect(w.paid == w.opened)")]
    assert "fails the check" in shop.prove(*case, "--from", 1700)["reason"]
    assert "fails the check" in shop.prove(*case)["explanation"]


def test_actions_of_the_games_own_kinds_are_moved_against_each_other(shop):
    game = world("uint64_t looted_at = 0; int given = 0, chests = 1;", f"""
        if (looted_at > 0 && n >= looted_at + 2) ++chests, looted_at = 0;
        for (const auto& action : actions)
          if (action.kind == {CUSTOM}) ++given, looted_at = looted_at ? looted_at : n;""")
    proof = proof_of(shop, game, (f"== {CUSTOM}", f"== {CUSTOM} && looted_at != n"), 900,
                     [(800, CUSTOM, 1, "loot"), (800, CUSTOM, 2, "loot")],
                     *shop.check("expect(w.given <= w.chests)"))
    assert proof["verdict"] == "inconclusive" and "nudged" in proof["reason"]


def test_a_player_who_joined_earlier_and_leaves_is_in_every_lap(shop):
    game = world("int used = 0; bool is_full = false;",
                 "for (const auto& action : actions) if (action.kind == 0) is_full = ++used > 20;")
    actions = [(1, JOIN, 1, "-"), *[(step, INPUT, 1, "build") for step in range(610, 850, 10)],
               (880, LEAVE, 1, "-")]
    proof = proof_of(shop, game, ("> 20", "> 100"), 900, actions, "--from", 600,
                     *shop.check("expect(not w.is_full)"))
    assert proof["verdict"] == "inconclusive" and "for longer" in proof["reason"]


def test_the_action_that_crashes_is_not_taken_for_a_leave(shop):
    game = world("int slots = 0;", f"""
        for (const auto& action : actions) if (action.kind == {CUSTOM} && ++slots > 3) abort();""",
                 headers=["cstdlib"])
    actions = sorted([(1, JOIN, 1, "-"), *[(step, INPUT, 1, "move") for step in range(5, 1990, 7)],
                      *[(step, CUSTOM, 1, "trade") for step in (100, 300, 500, 2000)]])
    proof = proof_of(shop, game, ("> 3", "> 7"), 2100, actions, crashes=True)
    assert proof["verdict"] == "inconclusive" and "for longer" in proof["reason"]


REPEATS_A_LEAVE = pytest.mark.xfail(strict=True,
                                    reason="a long play may repeat a game's own way to leave")


@REPEATS_A_LEAVE
def test_a_crash_in_a_games_own_way_to_leave_can_be_proved_fixed(shop):
    game = world("std::map<uint32_t, int> shots; volatile int* guild = nullptr;", f"""
        for (const auto& action : actions) {{
          if (action.kind == {CUSTOM}) shots[action.client] = 0;
          if (action.kind == {INPUT}) ++shots.at(action.client);
          if (action.kind == {CUSTOM + 1}) *guild = 1, shots.erase(shots.find(action.client));
        }}""", headers=["map"])
    actions = [(1, CUSTOM, 1, "-"), *[(step, INPUT, 1, "fire") for step in range(5, 1990, 7)],
               (2000, CUSTOM + 1, 1, "-")]
    proof = proof_of(shop, game, ("*guild = 1, ", ""), 2100, actions, crashes=True)
    assert proof["verdict"] == "proved", proof


def stays(join, on_leave, on_second_leave="abort()"):
    """A game whose players leave by a kind of its own."""
    return world("std::set<uint32_t> present; int slots = 0, players = 0;", f"""
        for (const auto& action : actions) {{
          if (action.kind == {join}) present.insert(action.client), ++players;
          if (action.kind != {CUSTOM + 1}) continue;
          {on_leave};
          --players;
          if (!present.erase(action.client)) {on_second_leave};
        }}""", headers=["cstdlib", "set"])


def stay(client, join, first, last):
    return [(first, join, client, "-"), (last, CUSTOM + 1, client, "-"),
            *[(step, INPUT, client, "move") for step in range(first + 1, last, 7)]]


@pytest.mark.parametrize("join", [JOIN, CUSTOM])
@pytest.mark.parametrize("joined", [1, 1600])
@pytest.mark.parametrize("limit, verdict", [("< 0", "proved"), ("> 2", "inconclusive"),
                                            ("> 9", "inconclusive")])
def test_a_player_who_has_left_comes_back_before_leaving_again(request, shop, join, joined, limit,
                                                               verdict):
    if verdict == "proved" and (join, joined) != (CUSTOM, 1600):
        request.applymarker(REPEATS_A_LEAVE)
    actions = sorted(stay(2, join, 1, 300) + stay(1, join, joined, 2000))
    proof = proof_of(shop, stays(join, "if (++slots > 1) abort()"), ("> 1", limit), 2100, actions,
                     crashes=True)
    assert proof["verdict"] == verdict, proof["explanation"]


@REPEATS_A_LEAVE
def test_so_does_an_idle_one_who_leaves_as_another_joins(shop):
    actions = [(1, CUSTOM, 1, "-"), (2, CUSTOM, 2, "-"), (3, CUSTOM, 3, "-"),
               (1700, CUSTOM, 4, "-"), (1700, CUSTOM + 1, 2, "-"), (1900, CUSTOM + 1, 1, "-")]
    proof = proof_of(shop, stays(CUSTOM, "if (++slots > 1) abort()"), ("> 1", "< 0"), 2100, actions,
                     crashes=True)
    assert proof["verdict"] == "proved", proof["explanation"]


@REPEATS_A_LEAVE
def test_a_second_leave_that_fails_a_check_is_not_held_against_a_fix(shop):
    proof = proof_of(shop, stays(JOIN, "++players", ""), ("  ++players;", ""), 2100,
                     sorted(stay(1, JOIN, 1, 2000)),
                     *shop.check("expect(w.players == #w.present)"))
    assert proof["verdict"] == "proved", proof["explanation"]


@pytest.mark.parametrize("second_leave", ["abort()", ""], ids=["crash", "check"])
def test_a_second_leave_is_not_held_against_the_fix_of_another_bug(shop, second_leave):
    game = edited(stays(JOIN, "", second_leave), "if (action.kind != ",
                  'if (tickrec::data_of(action) == "bomb") abort(); if (action.kind != ')
    actions = [(1, JOIN, 1, "-"), (2, JOIN, 2, "-"), (1900, CUSTOM + 1, 2, "-"),
               (2000, INPUT, 1, "bomb")]
    proof = proof_of(shop, game, ('"bomb") abort()', '"bomb") ++slots'), 2100, actions,
                     *shop.check("expect(w.players == #w.present)"), crashes=True)
    assert proof["verdict"] == "proved", proof["explanation"]


@pytest.mark.parametrize("lingers, left", [(30, 1900), (0, 1999)])
def test_nor_if_the_player_lingers_or_left_just_before_the_bug(shop, lingers, left):
    game = world("std::map<uint32_t, uint64_t> gone_at; int bombs = 0;", f"""
        for (const auto& action : actions) {{
          if (action.kind == {JOIN}) gone_at[action.client] = 0;
          if (action.kind == {CUSTOM}) gone_at.at(action.client) = n + {lingers};
          if (tickrec::data_of(action) == "bomb") abort();
        }}
        std::erase_if(gone_at, [&](const auto& player) {{ return player.second == n; }});""",
                 headers=["cstdlib", "map"])
    actions = [(1, JOIN, 1, "-"), (2, JOIN, 2, "-"), (left, CUSTOM, 2, "-"),
               (2000, INPUT, 1, "bomb")]
    proof = proof_of(shop, game, ("abort()", "++bombs"), 2100, actions, crashes=True)
    assert proof["verdict"] == "proved", proof["explanation"]


POTIONS = world("std::map<uint32_t, int> potions; bool is_short = false;", f"""
    for (const auto& action : actions) {{
      if (action.kind == {JOIN}) potions[action.client] = 1;
      if (action.kind == {CUSTOM} && --potions[action.client] < 1) is_short = true;
    }}
    /* more */""", headers=["cstdlib", "map"])


@pytest.mark.parametrize("crashes", [True, False])
@pytest.mark.parametrize("fix, verdict", [("< 0", "inconclusive"), ("< -1000", "proved")])
def test_a_failure_at_the_second_use_of_a_players_last_action_stands(shop, crashes, fix, verdict):
    game = edited(POTIONS, "/* more */", "if (is_short) abort();" if crashes else "")
    actions = [(1, JOIN, 1, "-"), *[(step, INPUT, 1, "move") for step in range(5, 1990, 7)],
               (2000, CUSTOM, 1, "drink")]
    proof = proof_of(shop, game, ("< 1)", fix + ")"), 2100, actions,
                     *([] if crashes else shop.check("expect(not w.is_short)")), crashes=crashes)
    assert proof["verdict"] == verdict, proof["explanation"]


ONE_THROW = [(1, JOIN, 1, "-"), *[(step, INPUT, 1, "move") for step in range(5, 1990, 7)],
             (2000, CUSTOM, 1, "throw")]


@pytest.mark.parametrize("fuse", [1, 40])
@pytest.mark.parametrize("limit, verdict", [("> 1", "inconclusive"), ("< 0", "proved")])
def test_a_last_action_that_sets_the_bug_off_later_is_repeated_too(shop, fuse, limit, verdict):
    game = world("int thrown = 0, fuse = 0;", f"""
        if (fuse && !--fuse && ++thrown > 0) abort();
        for (const auto& action : actions) if (action.kind == {CUSTOM}) fuse = {fuse};""",
                 headers=["cstdlib"])
    proof = proof_of(shop, game, ("> 0", limit), 2100, ONE_THROW, crashes=True)
    assert proof["verdict"] == verdict, proof["explanation"]


def test_so_are_two_of_which_either_sets_it_off(shop):
    game = world("int thrown = 0, fuse = 0;", f"""
        if (fuse && !--fuse && ++thrown > 0) abort();
        for (const auto& action : actions)
          if (action.kind >= {CUSTOM} && !fuse) fuse = 60 - n % 30;""", headers=["cstdlib"])
    actions = sorted([*ONE_THROW, (2, JOIN, 2, "-"), (2005, CUSTOM + 1, 2, "throw"),
                      *[(step, INPUT, 2, "move") for step in range(9, 1980, 40)]])
    proof = proof_of(shop, game, ("> 0", "> 1"), 2200, actions, crashes=True)
    assert proof["verdict"] == "inconclusive" and "for longer" in proof["reason"]


@pytest.mark.parametrize("period", [2150, 9000])
def test_and_one_that_is_only_the_quicker_way_to_the_bug(shop, period):
    game = world("int used = 0, fuse = 0;", f"""
        if ((fuse && !--fuse) || n % {period} == 0) ++used;
        if (used > 0) abort();
        for (const auto& action : actions)
          if (action.kind == {CUSTOM} && !fuse) fuse = 60 - n % 30;""", headers=["cstdlib"])
    proof = proof_of(shop, game, ("> 0", "> 12"), 2200, ONE_THROW, crashes=True)
    assert proof["verdict"] == "inconclusive" and "repeats the actions" in proof["reason"]


def test_a_second_crash_of_both_builds_does_not_make_an_action_a_leave(shop):
    game = world("int used = 0; void take() { if (used++ > 0) abort(); }", f"""
        for (const auto& action : actions) if (action.kind == {CUSTOM}) take();
        if (n % 2000 != 0) return;
        const int before = used;
        for (int i = 0; i < (n % 6000 == 0 ? 2 : 1); ++i) take();
        used = before;""", headers=["cstdlib"])
    actions = [(1, JOIN, 1, "-"), *[(step, INPUT, 1, "move") for step in range(5, 1490, 7)],
               (1500, CUSTOM, 1, "mine")]
    proof = proof_of(shop, game, ("++i) take", "++i) if (used < 1) take"), 2200, actions,
                     lead=900, crashes=True)
    assert proof["verdict"] == "inconclusive" and "repeats the actions" in proof["reason"]


@pytest.mark.parametrize("join", [JOIN, pytest.param(BACKEND, marks=pytest.mark.xfail(
    strict=True, reason="journal/bugs/slower-way-hides-a-trigger.md"))],
    ids=["if_it_can", "or_is_seen_to_have_left"])
def test_a_player_who_may_only_have_moved_the_dice_comes_back(shop, join):
    game = world("std::map<uint32_t, int> players; uint32_t dice = 1; bool is_armed = false;", f"""
        for (const auto& action : actions) {{
          if (action.kind == {join}) players[action.client] = 0;
          ++players.at(action.client);
          if (action.kind == {CUSTOM}) players.erase(action.client);
          if (tickrec::data_of(action) == "arm") is_armed = true;
        }}
        for (auto& player : players) dice = dice * 1664525 + 1013904223;
        if (is_armed && (dice >> 16) % 50 == 7) abort();""", headers=["cstdlib", "map"])
    actions = [(1, join, 1, "-"), (2, join, 2, "-"), (1500, CUSTOM, 2, "-"),
               *[(step, INPUT, 2, "move") for step in range(9, 1500, 40)], (2000, INPUT, 1, "arm")]
    proof = proof_of(shop, game, ("abort()", "is_armed = false"), 2400, sorted(actions),
                     lead=900, crashes=True)
    assert proof["verdict"] == "proved", proof["explanation"]


def test_a_leave_that_only_moves_the_dice_is_not_repeated(shop):
    game = world("std::map<uint32_t, int> players; uint32_t dice = 1; bool is_armed = false;", f"""
        for (const auto& action : actions) {{
          if (action.kind == {JOIN}) players[action.client] = 0;
          if (action.kind == {CUSTOM}) players.at(action.client), players.erase(action.client);
          if (tickrec::data_of(action) == "arm") is_armed = true;
        }}
        for (auto& player : players) dice = dice * 1664525 + 1013904223;
        if (is_armed && (dice >> 16) % 50 == 7) abort();""", headers=["cstdlib", "map"])
    actions = [(1, JOIN, 1, "-"), (2, JOIN, 2, "-"), (1500, CUSTOM, 2, "-"),
               *[(step, INPUT, 2, "move") for step in range(9, 1500, 40)], (2000, INPUT, 1, "arm")]
    proof = proof_of(shop, game, ("abort()", "is_armed = false"), 2400, sorted(actions),
                     lead=900, crashes=True)
    assert proof["verdict"] == "proved", proof["explanation"]


@pytest.mark.parametrize("crashes_at", [CUSTOM, INPUT], ids=["second_use", "next_input"])
def test_a_new_crash_after_a_players_last_action_stands(shop, crashes_at):
    game = world("int gold = 0; volatile int* chest = new int(5);", f"""
        for (const auto& action : actions) {{
          if (action.kind == {crashes_at}) *chest;
          if (action.kind == {CUSTOM}) gold -= 5;
        }}""")
    proof = proof_of(shop, game, ("gold -= 5", "gold += 5, chest = nullptr"), 2100, ONE_THROW,
                     *shop.check("expect(w.gold >= 0)"))
    assert proof["verdict"] == "inconclusive" and "crashed in step" in proof["reason"]


@pytest.mark.parametrize("trades, limit", [([100, 2000], 2), ([2000], 4), ([2000], 1)])
def test_a_limit_that_a_join_resets_is_still_reached(shop, trades, limit):
    game = world("int slots = 0;", f"""
        for (const auto& action : actions) {{
          if (action.kind == {JOIN}) slots = 0;
          if (action.kind == {CUSTOM} && ++slots > {len(trades) - 1}) abort();
        }}""", headers=["cstdlib"])
    actions = sorted([(1, JOIN, 1, "-"), *[(step, INPUT, 1, "move") for step in range(5, 1990, 7)],
                      *[(step, CUSTOM, 1, "trade") for step in trades]])
    proof = proof_of(shop, game, (f"> {len(trades) - 1}", f"> {limit}"), 2100, actions,
                     crashes=True)
    assert proof["verdict"] == "inconclusive" and "for longer" in proof["reason"]


@REPEATS_A_LEAVE
def test_a_fix_is_proved_though_a_third_leave_would_crash(shop):
    game = stays(JOIN, "if (++slots > 0) abort()", "if (players < 0) abort()")
    proof = proof_of(shop, game, ("> 0", "< 0"), 2100,
                     sorted([(1, JOIN, 2, "-"), *stay(1, JOIN, 1, 2000)]), crashes=True)
    assert proof["verdict"] == "proved", proof["explanation"]


@pytest.mark.parametrize("fix, verdict", [("key == 'b' || ", "inconclusive"), ("", "proved")])
def test_a_player_may_act_and_leave_in_one_step(shop, fix, verdict):
    game = world("std::map<uint32_t, int> ammo;", """
        for (const auto& action : actions) {
          if (action.kind == 1) ammo[action.client] = 9;
          if (action.kind == 2) ammo.erase(action.client);
        }
        for (const auto& action : actions) {
          const char key = *(const char*)action.data;
          if (action.kind == 0 && (true)) ammo.at(action.client) += key;
        }""", headers=["map"])
    actions = [(1, JOIN, 1, "-"), *[(step, INPUT, 1, "ab"[step % 2]) for step in range(1, 501)],
               (500, LEAVE, 1, "-")]
    proof = proof_of(shop, game, ("(true)", f"({fix}ammo.count(action.client))"), 600, actions,
                     crashes=True)
    assert proof["verdict"] == verdict, proof


def test_a_games_own_way_to_join_is_not_repeated(shop):
    game = world("std::set<uint32_t> present; int hits = 0;", f"""
        for (const auto& action : actions) {{
          if (action.kind == {CUSTOM} && !present.insert(action.client).second) abort();
          if (tickrec::data_of(action) == "bomb") abort();
        }}""", headers=["cstdlib", "set"])
    actions = [(1500, CUSTOM, 2, "-"), *[(step, INPUT, 2, "move") for step in range(1505, 1990, 7)],
               (2000, INPUT, 2, "bomb")]
    proof = proof_of(shop, game, ('"bomb") abort()', '"bomb") ++hits'), 2100, actions, crashes=True)
    assert proof["verdict"] == "proved", proof["explanation"]


SPAWNS = world("std::set<uint32_t> present; int slots = 0;", f"""
    for (const auto& action : actions) {{
      if (action.kind == {CUSTOM} && !present.insert(action.client).second) abort();
      if (action.kind == {LEAVE}) present.erase(action.client);
      if (tickrec::data_of(action) == "bomb" && ++slots > 0) abort();
    }}""", headers=["cstdlib", "set"])
SPAWN = [(1500, CUSTOM, 2, "-"), *[(step, INPUT, 2, "move") for step in range(1505, 1990, 7)]]


@pytest.mark.parametrize("last", [
    [(2000, INPUT, 2, "bomb")], [(1995, CUSTOM + 1, 2, "aim"), (2000, CUSTOM + 1, 2, "bomb")],
    [(1995, LEAVE, 2, "-"), (2000, INPUT, 1, "bomb")]])
@pytest.mark.parametrize("limit, verdict", [("< 0", "proved"), ("> 4", "inconclusive")])
def test_a_play_with_one_join_still_repeats_the_bug(shop, last, limit, verdict):
    proof = proof_of(shop, SPAWNS, ("> 0", limit), 2100, SPAWN + last, crashes=True)
    assert proof["verdict"] == verdict, proof["explanation"]


def test_a_patch_that_crashes_on_a_first_actions_repeat_is_not_proved(shop):
    proof = proof_of(shop, edited(SPAWNS, ".second) abort()", ".second) {}"),
                     ("> 0", "< 0", ".second) {}", ".second) abort()"), 2100,
                     [*SPAWN, (2000, INPUT, 2, "bomb")], crashes=True)
    assert proof["verdict"] == "inconclusive" and "for longer" in proof["reason"]


@pytest.mark.xfail(strict=True, reason="long plays may repeat a game's own way to join")
@pytest.mark.parametrize("last", [(2000, CUSTOM, 3, "bomb"), (2000, CUSTOM + 1, 2, "bomb")])
def test_a_crash_in_what_looks_like_a_join_or_a_leave_can_be_proved_fixed(shop, last):
    proof = proof_of(shop, SPAWNS, ("> 0", "< 0"), 2100, [*SPAWN, last], crashes=True)
    assert proof["verdict"] == "proved", proof["explanation"]


def test_inputs_keep_their_order_of_arrival(shop):
    game = world("bool is_ghost = false;",
                 "is_ghost = actions.size() == 2 && actions[0].client == 2;")
    actions = [(step, INPUT, client, "use") for step in range(1, 901)
               for client in ((2, 1) if step == 800 else (1, 2))]
    proof = proof_of(shop, game, ("client == 2", "client == 2 && n % 2 == 1"), 900, actions,
                     *shop.check("expect(not w.is_ghost)"))
    assert proof["verdict"] == "inconclusive" and "fails the check" in proof["reason"]


@pytest.mark.parametrize("reply_step", [195, 705])
def test_no_play_has_inputs_from_a_player_who_is_not_there(shop, reply_step):
    game = world("std::map<uint32_t, volatile int*> guns; int shots = 0, ammo = 1;", """
        for (const auto& action : actions) {
          if (action.kind == 1) guns[action.client] = action.client == 3 ? nullptr : &ammo;
          if (action.kind == 2) guns.erase(action.client);
          if (action.kind != 0) continue;
          volatile int* gun = guns.at(action.client);
          shots += *gun;
        }""", headers=["map"])
    actions = [(1, JOIN, 3, "-"), (200, JOIN, 2, "-"), (700, LEAVE, 2, "-"),
               *[(step, INPUT, 2, "fire") for step in range(201, 700, 3)],
               (reply_step, BACKEND, 2, "saved"), (900, INPUT, 3, "fire")]
    proof = proof_of(shop, game, ("shots += *", "if (gun) shots += *"), 1000, actions, crashes=True)
    assert proof["verdict"] == "proved", proof


@pytest.mark.parametrize("fire", [INPUT, CUSTOM + 1])
def test_a_games_own_way_to_leave_ends_a_players_inputs(shop, fire):
    game = world("std::map<uint32_t, volatile int*> guns; int shots = 0, ammo = 1;", f"""
        for (const auto& action : actions) {{
          if (action.kind == 256) guns[action.client] = action.client == 3 ? nullptr : &ammo;
          if (action.kind == 258) guns.erase(action.client);
          if (action.kind != {fire}) continue;
          volatile int* gun = guns.at(action.client);
          shots += *gun;
        }}""", headers=["map"])
    actions = [(1, CUSTOM, 3, "-"), (200, CUSTOM, 2, "-"), (700, CUSTOM + 2, 2, "-"),
               *[(step, fire, 2, "fire") for step in range(201, 700, 3)], (950, fire, 3, "fire")]
    proof = proof_of(shop, game, ("shots += *", "if (gun) shots += *"), 1000, actions, crashes=True)
    assert proof["verdict"] == "proved", proof


@pytest.mark.parametrize("save, limit, words", [
    ('rename("save.tmp", "save")', "> 100", "for longer"),
    ('rename("save.tmp", "save")', "< 0", "is gone"),
    ('fclose(fopen("save.tmp", "r"))', "> 100", "for longer"),
    ('symlink("save.tmp", "last"), fclose(fopen("last", "r"))', "> 100", "plays end early")])
def test_long_plays_go_on_past_an_autosave_or_prove_nothing(shop, monkeypatch, save, limit, words):
    monkeypatch.chdir(shop.folder)
    game = world("int used = 0; bool is_full = false;", f"""
        if (FILE* file = n % 300 == 250 ? fopen("save.tmp", "w") : nullptr)
          fprintf(file, "%d", int(n)), fclose(file), {save};
        for (const auto& action : actions) is_full = ++used > 20;
        """, headers=["cstdio", "unistd.h"])
    proof = proof_of(shop, game, ("> 20", limit), 1000,
                     [(step, INPUT, 1, "build") for step in range(710, 950, 10)], "--from", 700,
                     *shop.check("expect(not w.is_full)"))
    assert words in proof["explanation"]


@pytest.mark.parametrize("save", [
    'std::filesystem::create_directories("saves"); std::ofstream("saves/last") << n;',
    'char name[] = "saves/XXXXXX"; close(mkstemp(name)); rename(name, "saves/last");'])
def test_an_autosaves_folder_or_temporary_file_ends_no_play(shop, monkeypatch, save):
    monkeypatch.chdir(shop.folder)
    (shop.folder / "saves").mkdir()
    game = world("int hits = 0;", f"if (n % 300 == 0) {{ {save} }} if (!actions.empty()) abort();",
                 headers=["filesystem", "fstream", "unistd.h"])
    proof = proof_of(shop, game, ("abort()", "++hits"), 2100, [(2000, INPUT, 1, "hit")],
                     crashes=True)
    assert proof["verdict"] == "proved", proof


@pytest.mark.parametrize("fix, verdict", [("1", "proved"), ("n % 2 ? 2 : 1", "inconclusive")])
def test_an_input_that_is_moved_still_finds_the_file_that_it_reads(shop, monkeypatch, fix, verdict):
    monkeypatch.chdir(shop.folder)
    shop.write("loot", 5000 * "7")
    game = world("int opened = 0, paid = 0, loot = 0;", """
        for (const auto& action : actions) {
          char bytes[8192];
          FILE* file = fopen("loot", "r");
          loot = fread(bytes, 1, sizeof bytes, file), fclose(file);
          ++opened, paid += 2;
        }""", headers=["cstdio"])
    proof = proof_of(shop, game, ("+= 2", f"+= {fix}"), 1800, [(1200, INPUT, 1, "open")],
                     *shop.check("expect(w.paid == w.opened)"), lead=900)
    assert proof["verdict"] == verdict
    assert verdict == "proved" or "fails the check" in proof["reason"]


@pytest.mark.parametrize("client, kind", [(1, CUSTOM), (0, BACKEND)])
def test_no_play_piles_many_steps_actions_into_one(shop, client, kind):
    game = world("int moved = 0;", """moved = 0;
        for (const auto& action : actions) moved += tickrec::data_of(action) == "jump" ? 9 : 1;""")
    actions = [(step, kind, client, "jump" if step == 800 else "walk") for step in range(1, 901)]
    proof = proof_of(shop, game, ("? 9", "? 1"), 900, actions, *shop.check("expect(w.moved <= 1)"))
    assert proof["verdict"] == "proved", proof


def test_a_plays_first_step_has_its_messages(shop):
    game = world("", """for (const auto& action : actions)
        if (tickrec::data_of(action) != "sell") tickrec::send_message(1, "ok");""")
    actions = [(step, INPUT, 1, "sell" if step == 1901 else "buy") for step in range(1, 2001)]
    proof = proof_of(shop, game, ('!= "sell"', '!= ""'), 2000, actions,
                     *shop.check("expect(#step.messages == #step.actions)"))
    assert proof["verdict"] == "proved", proof


def test_a_patch_that_cures_the_bug_only_in_a_rooms_first_hours_is_not_proved(shop):
    proof = proof_of(shop, SHIELD, ("? -5 :", "? (n < 400000 ? 0 : -5) :"), 900, SHIELD_BUG,
                     *shop.check(NO_HEALING))
    assert proof["verdict"] == "inconclusive" and "much older" in proof["reason"]


def test_a_fix_is_not_failed_for_a_timer_whose_end_was_leapt_over(shop):
    game = world("uint64_t until = 0; int hits = 0, dealt = 0; bool buffed = false;", """
        if (n == until) buffed = false;
        if (n == 5) until = n + 108000, buffed = true;
        for (const auto& action : actions) ++hits, dealt += n < until ? 1 : 1;""")
    proof = proof_of(shop, game, ("? 1 :", "? 2 :"), 900, [(800, INPUT, 1, "hit")],
                     *shop.check("if w.buffed then expect(w.dealt == 2 * w.hits) end"))
    assert proof["verdict"] == "proved", proof


@pytest.mark.parametrize("state, cure, verdict", [
    ("int cures = 0;", "++cures < 1000", "inconclusive"),
    ("static inline unsigned cures = 5000;", "cures > 0 && cures--", "inconclusive"),
    ("std::vector<short> cures{0, 0};", "cures[1]++ < 1000", "inconclusive"),
    ("int cures = 0;", "++cures", "proved"),
    ("int cures = 0;", "(cures = cures == 3 ? 0 : cures + 1) < 4", "proved")])
def test_a_patch_that_counts_its_cures_must_have_no_limit(shop, state, cure, verdict):
    patch = ("? -5 :", f"? ({cure} ? 0 : -5) :", "int shield", state + "int shield")
    proof = proof_of(shop, "#include <vector>\n" + SHIELD, patch, 900, SHIELD_BUG,
                     *shop.check(NO_HEALING))
    assert proof["verdict"] == verdict, proof
    assert ("cures has counted far enough" in proof["explanation"]) == (verdict != "proved")


@pytest.mark.parametrize("limit, verdict", [("< 1000", "inconclusive"), ("", "proved")])
def test_so_must_one_whose_count_starts_afresh(shop, limit, verdict):
    patch = ("? -5 :", f"? (++cures {limit} ? 0 : -5) :",
             "int shield", "static inline int cures; int shield")
    proof = proof_of(shop, SHIELD, patch, 900, SHIELD_BUG, *shop.check(NO_HEALING), "--afresh")
    assert (proof["verdict"], proof["method"]) == (verdict, "graft"), proof
    assert ("cures has counted far enough" in proof["explanation"]) == (verdict != "proved")


@pytest.mark.parametrize("declaration, count, verdict", [
    ("int cures", "++cures < 1000", "inconclusive"),
    ("int cures = 1000", "cures-- > 0", "inconclusive"),
    ("short cures[4]", "++cures[hits % 4] < 1000", "inconclusive"),
    ("int cures", "++cures", "proved")], ids=["up", "down", "array", "no_limit"])
def test_even_if_the_sessions_start_is_gone(shop, declaration, count, verdict):
    game, patch = shop.build_all(SHIELD, edited(
        SHIELD, "? -5 :", f"? ({count} ? 0 : -5) :",
        "int shield", f"static inline {declaration}; int shield"))
    late = shop.play(game, 36_900, [(step + 36_000, *rest) for step, *rest in SHIELD_BUG])
    proof = shop.prove(shop.without_start(late), patch, *shop.check(NO_HEALING), "--afresh")
    assert (proof["verdict"], proof["method"]) == (verdict, "graft"), proof
    assert ("cures has counted far enough" in proof["explanation"]) == (verdict != "proved")


@pytest.mark.parametrize("limit, verdict", [("< 100000", "inconclusive"), ("", "proved")])
def test_or_the_count_is_of_an_engine_that_owns_its_memory(shop, limit, verdict):
    game = engine("/* new */", "drops = {1}; if (!actions.empty()) __builtin_trap();")
    patch = ("/* new */", "static inline int cures;", "empty())", f"empty() && !(++cures {limit}))")
    builds = shop.build_all(game, edited(game, *patch), options=["--tickrec-own-memory"])
    file = shop.play(builds[0], 900, [(800, INPUT, 1, "fire")], crashes=True)
    proof = shop.prove(file, builds[1], "--afresh")
    assert (proof["verdict"], proof["method"]) == (verdict, "graft"), proof
    assert ("cures has counted far enough" in proof["explanation"]) == (verdict != "proved")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/excluding-luck.md")
def test_or_the_count_is_a_scripts(shop):
    host = edited(LUA_HOST, "Actions)", "Actions actions)", "(lua, n)", "(lua, actions.size())")
    script = 'function on_step(shots) if shots > 0 then error("jam") end end'
    cure = "local cures = 0 " + edited(script, 'error("jam")',
                                       "cures = cures + 1 assert(cures < 100000)")
    file = shop.play(shop.build(host, script), 900, [(800, INPUT, 1, "fire")], crashes=True)
    proof = shop.prove(file, shop.build(host, cure), "--afresh")
    if proof["verdict"] not in ("proved", "inconclusive"):
        pytest.fail(f"the case is wrong: {proof}")
    assert proof["verdict"] == "inconclusive"


def assert_claims_only_its_plays(proof):
    """Some wrong patch passes any finite set of plays: journal/verdicts-by-graft.md."""
    failure = proof["original"]["check"]["first_failure"]
    assert proof["verdict"] == "proved" and proof["explanation"] == (
        f"the recorded failure of step {failure} is gone, and the patch passed "
        f"{proof['plays_passed']} other plays.")


def test_nothing_is_claimed_of_a_limit_that_no_play_reaches(shop):
    assert_claims_only_its_plays(proof_of(shop, SHIELD, ("? -5 :", "? (hits < 1000 ? 0 : -5) :"),
                                          900, SHIELD_BUG, *shop.check(NO_HEALING)))


def test_nothing_is_claimed_of_a_bug_that_is_too_rare_for_any_play(shop):
    game = world("bool misfired = false; uint64_t dice = 7;", """
        dice = dice * 6364136223846793005 + 1442695040888963407;
        misfired = !actions.empty() && (dice >> 33) % 100 == 0;""")
    proof = proof_of(shop, game, ("% 100 ", "% 100000007 "), 900,
                     [(step, INPUT, 1, "fire") for step in range(601, 901)],
                     *shop.check("expect(not w.misfired)"))
    assert_claims_only_its_plays(proof)


def test_a_check_that_applies_in_no_other_play_proves_nothing(shop):
    bug = [*SHIELD_BUG, *((805, INPUT, client, "wave") for client in range(2, 12))]
    original, half, whole = shop.build_all(
        SHIELD, edited(SHIELD, "? -5 :", "? (n == 805 ? 0 : -5) :"), edited(SHIELD, *SHIELD_FIX))
    file = shop.play(original, 900, bug)
    seldom = f"if #step.actions == 11 then {NO_HEALING} end"
    proof = shop.prove(file, half, *shop.check(f"if step.number == 805 then {seldom} end"))
    assert proof["verdict"] == "inconclusive" and "in none of" in proof["reason"]
    proof = shop.prove(file, whole, *shop.check(seldom))
    assert proof["verdict"] == "proved" and "in 0 other plays" not in proof["explanation"]


@pytest.mark.parametrize("opens, pistol, verdict, words", [
    ('"/etc/passwd"', 5, "proved", ""), ('"/etc/passwd"', 0, "inconclusive", "from step 0"),
    ('n == 56 ? "/etc/passwd" : "/etc/group"', 5, "inconclusive", "cannot be followed")],
    ids=["fix", "spoilt", "unknown_file"])
def test_a_read_that_moves_does_not_waive_the_play_from_step_0(shop, opens, pistol, verdict, words):
    game = world("int rifle = 0, pistol = 0, dummy = 60, loot = 0, damage = 1;", f"""
        for (const auto& action : actions) {{
          const auto text = tickrec::data_of(action);
          if (text == "join") rifle = 10, pistol = 5;
          if (text == "pistol") damage = 0 * pistol;
          if (text == "rifle" && (dummy -= rifle) == 0) {{
            if (FILE* file = fopen({opens}, "r")) loot += fgetc(file), fclose(file);
          }}
        }}""", headers=["cstdio"])
    actions = [(45, BACKEND, 0, "join"), *[(step, INPUT, 1, "rifle") for step in range(51, 57)],
               (2100, INPUT, 1, "pistol")]
    patch = ("0 * pistol", "pistol", "10, pistol = 5", f"12, pistol = {pistol}")
    proof = proof_of(shop, game, patch, 2200, actions, *shop.check("expect(w.damage > 0)"))
    assert proof["verdict"] == verdict and words in proof["explanation"], proof["explanation"]


@pytest.mark.xfail(strict=True, reason="journal/bugs/proof-waives-step-0.md")
def test_a_true_fix_may_move_an_early_draw_of_random_bytes(shop):
    game = world("int damage = 1, dummy = 3; unsigned loot = 0;", """
        for (const auto& action : actions) {
          damage = tickrec::data_of(action) == "shielded" ? 0 : 1;
          if (damage && --dummy == 0) loot = std::random_device()();
        }""", headers=["random"])
    hits = [(45, "shielded"), (50, "-"), (60, "-"), (150, "-"), (2100, "shielded")]
    proof = proof_of(shop, game, ("? 0 :", "? 1 :"), 2200,
                     [(step, INPUT, 1, text) for step, text in hits],
                     *shop.check("expect(w.damage > 0)"))
    assert proof["verdict"] == "proved", proof["explanation"]
