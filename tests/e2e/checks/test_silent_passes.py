"""A check does not pass on what it has misread, or could not read."""
import pytest

from harness import CHECK_FAILED, COULD_NOT_RUN
from workshop import Workshop, world

GAME = world("""
    enum { qfalse, qtrue } solid = qtrue;
    unsigned alive = 4, carrier = 3, ammo[2] = {1, 1};
    bool lamps[2] = {};
    int64_t wide = 0xffffffff;
    int narrow = -1, spare = 0;
    std::optional<int> seat = 0;
    std::optional<Team> winner = Red;
    std::unique_ptr<int> owned = std::make_unique<int>(0);
    std::vector<int> none;
    void (Door::*pull)() = &Door::open;
    std::map<unsigned, int> kills{{3, 0}};
    Bag* bag = (Bag*)new int[6]{5, 1, 1, 1, 1, 1};
    Chest* chest = (Chest*)new int[6]{5, 1, 1, 1, 1, 1};
    void (Door::*use)() = &Door::open;
    void (*think)() = idle;""", """
    tickrec::send_message(1, "fine");
    if (n != 70) return;
    solid = qfalse, alive = 0, carrier = -1, ++kills[carrier], use = nullptr, think = die;
    bag->items[bag->count - 1] = chest->items[chest->count - 1] = 0;""", """
    struct Bag { int count; int items[]; };
    struct Chest { int count; int items[1]; };
    enum Team { Red, Blue };
    struct Door { void open() {} };
    void idle() {} void die() { __builtin_trap(); }""", ["map", "memory", "optional", "vector"])
SCRIPT = """players = {{gold = 5}, {gold = 5}, {gold = 5}, [0] = {gold = 5}}
    function on_step(n)
      if n == 30 then players[2] = nil end
      if n == 70 then players[3].gold, players[0].gold = -1, 9 end
    end"""


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def find(shop):
    file = shop.play(shop.build(GAME), 100)
    return lambda body, code: shop.json("find", file, *shop.check(body), code=code)


@pytest.mark.parametrize("body", [
    "for i = 0, w.bag.count - 1 do expect(w.bag.items[i] ~= 0) end",
    "for i = 0, w.chest.count - 1 do expect(w.chest.items[i] ~= 0) end",
    "expect(not w.kills:has(-1))", "expect(w.use ~= nil)", "expect(w.think ~= 'die')",
    "expect('idle' == w.think and w.pull == 'Door::open')", "expect(w.think == '&idle()')",
    "expect(w.think:find('idle'))",
    "for _, n in each{[7] = 1, boss = w.alive} do expect(n > 0) end",
    "if w.seat then expect(w.alive > 0) end",
    "local team = w.winner if team and w.owned then expect(w.alive > 0) end"])
def test_it_fails_where_the_game_breaks_the_rule(find, body):
    assert find(body, CHECK_FAILED)["step"] == 70


@pytest.mark.parametrize("body, advice", [
    ("expect(w.solid)", "~= 0"), ("expect(w.alive & 4)", "~= 0"),
    ("expect(w.carrier ~= -1)", "0xffffffff"), ("expect(#w.chest.items == 1)", "own count"),
    ("for _, item in each(w.bag.items) do expect(item > 0) end", "own count"),
    ("for _ in each({{}, boss = {}}) do end", "ipairs"),
    ("for _, n in each{5, 5, boss = -1} do expect(n > 0) end", "'boss'"),
    ("for _, n in each{5, 'a', boss = 2} do expect(n ~= nil) end", "'boss'"),
    ("for _, n in each{5, 5, n = -1} do expect(n > 0) end", "'n'"),
    ("for _, n in each{5, 5, size = 9} do expect(n < 9) end", "'size'"),
    ("for _, name in each{'ana', host = ''} do expect(#name > 0) end", "'host'"),
    ("expect(w.think ~= 'dye')", "no function"), ("expect(w.narrow ~= 0xffffffff)", "32-bit"),
    ("for i = 1, #w.ammo do expect(w.ammo[i] ~= 0) end", "#list"),
    ("local n = w.ammo[2] expect(0 ~= n)", "#list"), ("expect(not w.lamps[2])", "#list"),
    ("expect(alive ~= 0)", "world.alive"), ("expect(w.solid ~= qfalse)", "in quotes"),
    ("expect(step.numbr ~= 70)", "a step has"), ("next(step) expect(step.n ~= 70)", "a step has"),
    ("for _, m in each(step.messages) do expect(m.text ~= 'x') end", "a message has")])
def test_what_may_mean_two_things_or_nothing_is_an_error(find, body, advice):
    assert advice in find(body, COULD_NOT_RUN)["error"]


@pytest.mark.parametrize("body", [
    "if w.alive then end", "if false then elseif nil or w.solid then end", "local x = not w.alive",
    "expect(w.alive & 4 and true)", "local x = w.bag and w.alive and 1", "repeat until w.alive",
    "while w.alive --[[ why ]] do break end", "local on = w.alive if on or true then end",
    "local t = {1; (function() return w.alive end)() and 2}",
    "local a, b = 1, w.alive local c <const> = a and b expect(c)", "expect(w.solid.value)",
    "local t = {on = w.alive} if t.on then end", "local t = {w.alive} if t[1] then end",
    "local function need(x) expect(x) end need(w.alive)", "local need = expect need(w.alive)",
    "local bit = w.alive & 4 if (bit) then end", "expect(w['alive'], 'dead')",
    "local n = 0 n = n + w.alive expect(n)", "assert(w.alive)",
    "for _, on in ipairs{w.alive} do expect(on) end"])
def test_a_zero_is_no_condition(find, body):
    error = find(body, COULD_NOT_RUN)["error"]
    assert "step 70" in error and "~= 0" in error


def test_other_conditions_keep_their_meaning(find):
    find("""local none, t = nil, {n = 0, f = function(...) if ... then return not ... end end}
        expect((none and 1) == nil and (t.n or 5) == 0 and (true and 0 or 1) == 0)
        expect(not not #"a" and not none == true and t.f(1) == false and not t.f())
        local last, seen = 0, {0}
        expect(last and 1 > last and seen[1] and seen[1] + 1 == 1)
        if not last or not seen[1] then expect(false) elseif last then else expect(false) end
        for i = none and 1 or 2, t and 2 do t[t and "n"] = i end
        repeat local n = t.n until n > 1 and
          function() while none do end end -- The end of the condition.
        ::done:: expect(not(2^2 ~= 4)and t.n == 2)""", 0)


@pytest.mark.parametrize("body", [
    "local at for i, n in each(w.ammo) do at = at or i end expect(at and w.spare == 0)",
    "local kept = w.spare local at for i = 0, 0 do at = i end expect(at)",
    "local seen = {} seen[1] = 0 expect(seen[1] and w.spare == 0)",
    "local seen = {[w.spare] = 0} expect(seen[w.spare], 'none for %d', w.spare)",
    "expect(w.ammo[1] ~= w.ammo[2] and w.ammo[-1] ~= w.ammo[0]) while w.lamps[2] do end",
    "if last then expect(last ~= step.number) end _G.last = step.number",
    "if last then expect(true) end _G['la' .. 'st'] = true",
    "expect(w.wide ~= -1 and w.wide == 4294967295)",
    "expect(w.ammo[2] == nil and not w.ammo[2] and (w.ammo[2] or 7) == 7 and w.none[0] ~= 5)",
    "local n = w.ammo[2] if n then expect(n ~= 0) end expect(true)",
    "local sum = 0 for _, n in each{10, 20, n = 2} do sum = sum + n end expect(sum == 30)",
    "for _, n in each{10, 20, count = 2, name = 'x', owner = {}} do expect(n >= 10) end",
    "for _, n in each(table.pack(10, nil, 20)) do expect(n >= 10) end",
    "for _, one in each{{hp = 1}, next_id = 7} do expect(one.hp == 1) end",
    "for _ in each{n = 0} do expect(false) end expect(true)"])
def test_a_check_that_has_one_meaning_is_not_refused(find, body):
    find(body, 0)


def test_a_scripts_zero_is_there(shop):
    game, = shop.build_scripts("shield, hp = {0}, 0 function on_step(n) hp = n // 70 end")
    check = shop.check("if w.lua.hp and w.lua.shield[1] then expect(w.lua.hp == 0) end")
    assert shop.json("find", shop.play(game, 100), *check, code=CHECK_FAILED)["step"] == 70


def test_each_meets_every_entry_of_a_table_once(shop):
    file = shop.play(shop.build_scripts(SCRIPT)[0], 100)
    for body in ("for _, one in each(w.lua.players) do expect(one.gold >= 0) end",
                 "for _, one in each(w.lua.players) do expect(one.gold < 9) end"):
        assert shop.json("find", file, *shop.check(body), code=CHECK_FAILED)["step"] == 70
    shop.tickrec("find", file, *shop.check("""local keys = ""
        for key in each({[2] = 1, [1] = 1, [4] = 1}) do keys = keys .. key end
        expect(keys == "124")"""))


def test_what_a_scripts_function_would_give_is_not_guessed(shop):
    game, = shop.build_scripts("""function on_step() end
        hero = setmetatable({id = 1}, {__index = function() return 0 end, __len = math.abs})""")
    file = shop.play(game, 10)
    shop.tickrec("find", file, *shop.check("expect(w.lua.hero.id == 1 and not w.lua.hero.dead)"))
    for body in "expect(w.lua.hero.hp ~= 0)", "expect(#w.lua.hero == 0)":
        assert "pairs" in shop.json("find", file, *shop.check(body), code=COULD_NOT_RUN)["error"]


def test_each_does_not_pass_over_a_named_number_of_a_scripts_list(shop):
    game, = shop.build_scripts("hp = {5, 5, boss = 5} function on_step(n) hp.boss = 50 - n end")
    file = shop.play(game, 100)
    body = "for _, hp in each(w.lua.hp) do expect(hp > 0) end"
    assert "pairs" in shop.json("find", file, *shop.check(body), code=COULD_NOT_RUN)["error"]
    check = shop.check(body.replace("each", "pairs"))
    assert shop.json("find", file, *check, code=CHECK_FAILED)["step"] == 50
