"""State that is hard to pair or to type does not make a patch `equivalent`."""
import pytest

from workshop import LUA_HOST, Workshop, edited, world

HOST = edited(LUA_HOST, "lua_settop", 'luaL_requiref(lua, "co", luaopen_coroutine, 1); lua_settop')
FOES = """local foes, M = {{hp = 100}}, {}
    local function hurt(n) if n == 80 then foes[1].hp = 9 end end
    function M.think(n) hurt(n) end
    function on_step(n) M.think(n) end"""
MATCH = """local function wait(k) for i = 1, k do co.yield() end end
    gold = 0
    local match = co.create(function()
      wait(79) if gold > 0 then wait(500) gold = 1 else wait(500) gold = -1 end
    end)
    function on_step(n) co.resume(match) end"""
MOVED = "local hp = 0 function heal(n) end function on_step(n) heal(n) hp = n end"
TIMERS = """hp, ammo, due = 0, 0, {}
    local function after(t, f) due[#due + 1] = {t = t, f = f} end
    function on_step(n)
      if n ~= 70 then return end
      after(n + 20, function() hp = hp + 1 end)
      after(n + 30, function() ammo = ammo + 2 end)
    end"""
LISTED = """local hp, ammo = 0, 0
    function on_step(n)
      if n == 70 then due = {function() hp = hp + 1 end, function() ammo = ammo + 2 end} end
    end"""
CAPS = ("hp + 1", "math.min(hp + 1, 9)", "ammo + 2", "math.min(ammo + 2, 9)")


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def verdict_on(shop, script, *edits):
    game, patch = (shop.build(HOST, text) for text in (script, edited(script, *edits)))
    return shop.json("rerun", shop.play(game, 100, lead=50), "--build", patch, code=None)["verdict"]


@pytest.mark.parametrize("name", ["hurt", "think", "foes"])
def test_a_new_name_hides_no_change_and_is_none(shop, name):
    assert verdict_on(shop, FOES, name, "other", "= 9", "= 8") in ("differs", "inconclusive")
    assert verdict_on(shop, FOES, name, "other") == "equivalent"


@pytest.mark.parametrize("script, edits", [
    (edited(FOES, "80", "800"), ("100", "250")), (MATCH, ("gold > 0", "gold >= 0")),
    (MOVED, (" hp = n end", " end", "heal(n) end f", "heal(n) hp = -n end f")),
    (MOVED, ("local hp", "hp", "hp = n", "hp = -n")),
    (MOVED, ("local hp = 0", "local hero = {hp = 0}", "hp = n", "hero.hp = -n"))],
    ids=["first_value", "branch", "to_another_function", "to_a_global", "to_a_table"])
def test_a_scripts_other_state_is_not_equivalent(shop, script, edits):
    assert verdict_on(shop, script, *edits) in ("differs", "inconclusive")


@pytest.mark.parametrize("name", ["names", "NAMES"])
def test_a_local_that_is_made_global_is_still_compared(shop, name):
    script = """local names = {"a"}
        function on_step(n) if n == 80 then names[1] = "b" end end"""
    tidy = ("local names", "names", "names", name)
    assert verdict_on(shop, script, *tidy) == "equivalent"
    assert verdict_on(shop, script, *tidy, '"b"', '"c"') in ("differs", "inconclusive")


@pytest.mark.parametrize("script, edits", [
    (TIMERS, CAPS), (LISTED, CAPS), (LISTED, ("hp + 1", "1 + hp", "ammo + 2", "2 + ammo"))],
    ids=["timers", "listed", "listed_and_turned"])
def test_two_edited_callbacks_are_no_difference(shop, script, edits):
    assert verdict_on(shop, script, *edits) in ("equivalent", "inconclusive")


@pytest.mark.parametrize("old, new", [("g_safe = 1", "(void)0"), ("(void)0", "g_safe = 1")])
def test_a_static_that_one_build_folds_away(shop, old, new):
    game = world("int hp = 0;", f"if (n == 80) {old}; if (n == 900) hp += g_safe;",
                 "static int g_safe;")
    report = shop.try_patch(game, old, new, options=["-O2"])
    assert report["verdict"] == "inconclusive" and "g_safe" in report["reason"]


def test_so_is_a_functions_static(shop):
    game = world("int hp = 0;", "hp += harm(n);", """static int harm(int n) {
        static int safe; if (n == 80) safe = 1; return n == 900 ? safe : 0; }""")
    report = shop.try_patch(game, "safe = 1", "(void)0", options=["-O2"])
    assert report["verdict"] == "inconclusive" and "safe" in report["reason"]


def test_type_units_hide_no_value(shop):
    game = world('std::map<std::string, int> scores{{"a", 1}};', 'if (n == 80) scores["a"] = 2;',
                 headers=["map", "string"])
    report = shop.try_patch(game, "= 2", "= 3", options=["-fdebug-types-section"])
    assert "scores[0].second" in str(report["first_difference"])


def test_a_global_keeps_the_alignment_that_the_patch_gives_it(shop):
    game = world("", """
        g_round++, g_score += g_round, g_wind.x += 1, g_wind.y += 2;
        if (n % 7 == 0) g_wind.z += 3;
        if (n % 9 == 0) g_wind.w += 1;
        tickrec_send(1, &g_score, 0), tickrec_send(1, &g_wind, 0); /*more*/""",
                 "static int g_round; static struct { float x, y, z, w; } g_wind;"
                 "static int g_score;")
    damping = "if (n >= 80) g_wind.x *= .5f, g_wind.y *= .5f, g_wind.z *= .5f, g_wind.w *= .5f;"
    report = shop.try_patch(game, "/*more*/", damping, compiler="clang++-19", options=["-O2"])
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 80)


MOVER = world("int x = 0; int hp = 5;", "++x; if (n == 80) hp = 7;", "/*global*/")
MOVES = {
    "inner": ("int hp = 5;", "struct { long pad = 0; int hp = 5; } stats;", ") hp", ") stats.hp"),
    "global": ("int hp = 5;", "", "/*global*/", "int g_hp = 5;", ") hp", ") g_hp"),
    "global_struct": ("int hp = 5;", "", "/*global*/", "struct All { int hp = 5; } all;",
                      ") hp", ") all.hp")}


@pytest.mark.parametrize("is_undone", [False, True])
@pytest.mark.parametrize("move", MOVES)
def test_a_field_that_moves_is_still_compared(shop, move, is_undone):
    sources = [MOVER, edited(MOVER, *MOVES[move])][::-1 if is_undone else 1]
    game, same, other = shop.build_all(*sources, edited(sources[1], "= 7", "= 8"))
    file = shop.play(game, 100, lead=50)
    shop.tickrec("rerun", file, "--build", same)
    report = shop.json("rerun", file, "--build", other, code=None)
    assert report["verdict"] == "inconclusive" and "step 80" in report["reason"]


def test_two_unrelated_vectors_are_not_taken_for_one(shop):
    game = world("Vec seen; int hp = 0;", "seen.x = ++hp;", "struct Vec { int x = 0, y = 0; };")
    report = shop.try_patch(game, "Vec seen; int hp = 0;", "int hp = 0; Vec push;", "seen.x =", "")
    assert report["verdict"] == "equivalent"


@pytest.mark.parametrize("is_undone", [False, True])
@pytest.mark.parametrize("old, new", [
    ("int hp = 5;", "struct S { int hp = 5; }* s = new S;"),
    ("int hp = 5;", "struct S { long pad; int hp = 5; }; std::unique_ptr<S> s{new S()};"),
    ("int hp = 5; struct S { int mp = 1; }* s = new S;",
     "struct S { int mp = 1, hp = 5; }* s = new S;")], ids=["plain", "owner", "old_pointer"])
def test_a_field_that_moves_behind_a_pointer_is_still_compared(shop, old, new, is_undone):
    before = "#include <memory>\n" + edited(MOVER, "int hp = 5;", old)
    sources = [before, edited(before, old, new, ") hp", ") s->hp")][::-1 if is_undone else 1]
    game, same, other = shop.build_all(*sources, edited(sources[1], "= 7", "= 8"))
    file = shop.play(game, 100, lead=50)
    shop.tickrec("rerun", file, "--build", same)
    report = shop.json("rerun", file, "--build", other, code=None)
    assert report["verdict"] == "inconclusive" and "step 80" in report["reason"]


@pytest.mark.parametrize("new, use", [
    ("std::vector<int> hp{5, 5};", "hp[1]"),
    ("struct Stats { int hp = 5; }; std::map<int, Stats> stats;", "stats[1].hp")])
def test_one_that_moves_into_a_container_is_a_doubt(shop, new, use):
    game = world("std::vector<Unit> units{2}; /*new*/", "if (n == 80) units[1].hp = 7;",
                 "struct Unit { int x = 0; int hp = 5; };", ["map", "vector"])
    original, patch = shop.build_all(
        game, edited(game, "int hp = 5;", "", "/*new*/", new, "units[1].hp = 7", f"{use} = 8"))
    rerun = "rerun", shop.play(original, 100, lead=50), "--build", patch
    report = shop.json(*rerun, code=None)
    assert report["verdict"] == "inconclusive" and "may have become" in report["reason"]
    shop.tickrec(*rerun, "--ignore", "units[].hp")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_field_that_moves_and_is_renamed_is_not_passed_over(shop):
    report = shop.try_patch(MOVER, "int hp = 5;", "struct S { int health = 5; }* s = new S;",
                            ") hp = 7", ") s->health = 8")
    assert report["verdict"] != "equivalent"


def test_a_move_that_is_compared_does_not_excuse_a_namesakes(shop):
    game = world("std::vector<Unit> units{2}; Boss boss; /*new*/", "if (n == 80) units[1].hp = 7;",
                 "struct Unit { int x = 0; int hp = 5; }; struct Boss { int hp = 9; };", ["vector"])
    report = shop.try_patch(game, "int hp = 5;", "", "/*new*/", "std::vector<int> hp{5, 5};",
                            "units[1].hp = 7", "hp[1] = 8",
                            "int hp = 9;", "struct { long armour = 0; int hp = 9; } stats;")
    assert report["verdict"] == "inconclusive"


@pytest.mark.parametrize("letter, text", [("char", "string"), ("wchar_t", "wstring")])
def test_characters_that_move_into_a_string_are_a_doubt(shop, letter, text):
    tag = f"std::vector<{letter}> tag;"
    game = world("std::vector<Unit> units{2}; /*new*/", "if (n == 80) units[1].tag.push_back('a');",
                 f"struct Unit {{ int x = 0; {tag} }};", ["string", "vector"])
    report = shop.try_patch(game, tag, "", "/*new*/", f"std::vector<std::{text}> tag{{2}};",
                            "units[1].tag.push_back('a')", "tag[1].push_back('b')")
    assert report["verdict"] == "inconclusive"
    assert "may have become" in report["reason"]
