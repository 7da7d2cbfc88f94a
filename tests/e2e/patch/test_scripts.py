"""What running a script again does to its state is not put down to the patch."""
import pytest

from harness import DIFFERS, INCONCLUSIVE
from workshop import LUA_HOST, Workshop, edited

RULES = """
state = state or { x = 0, hp = 100 }
%s
local HIT = 5
function on_step(n)
  %s
  if n == 800 then state.hp = state.hp - HIT end
end"""


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


@pytest.mark.parametrize("top, step", [
    ("local buffs = {}",
     "if n == 200 then buffs.haste = 2 end state.x = state.x + (buffs.haste or 1)"),
    ("math.randomseed(42)", "state.x = state.x + math.random(6)"),
    ("local function walk() return 1 end local function run() return 2 end local gait = walk",
     "if n == 200 then gait = run end state.x = state.x + gait()")])
def test_the_first_difference_is_the_patchs_own(shop, top, step):
    script = RULES % (top, step)
    original, patch = shop.build_scripts(script, edited(script, "HIT = 5", "HIT = 7"))
    report = shop.json("rerun", shop.play(original, 900), "--build", patch, code=DIFFERS)
    assert report["first_difference"]["step"] == 800
    assert "reloading the script changes" in report["from_step_0"]


def test_a_script_that_keeps_its_state_is_reloaded(shop):
    script = RULES % ("", "state.x = state.x + math.random(6)")
    original, patch = shop.build_scripts(script, edited(script, "HIT = 5", "HIT = 7"))
    report = shop.json("rerun", shop.play(original, 900), "--build", patch, code=DIFFERS)
    assert (report["first_step"], report["first_difference"]["step"]) == (600, 800)


@pytest.mark.parametrize("top, addition", [
    ("local stuck = false", "-- To do."), ("", "stuck = false")])
def test_a_reload_that_only_resets_a_stuck_flag_proves_nothing(shop, top, addition):
    script = RULES % (top, "if n == 36500 then stuck = true end "
                           "state.x = stuck and n % 40 == 0 and 1 or 0")
    original, patch = shop.build_scripts(script, f"{script}\n{addition}")
    proof = shop.json("prove", shop.play(original, 37001), "--build", patch,
                      *shop.check("expect(w.lua.state.x == 0)"), code=INCONCLUSIVE)
    assert "stuck, which is the game's state" in proof["reason"]


@pytest.mark.parametrize("top, flag, old, new", [
    ("local stuck = true", "stuck", "local stuck = true", "local stuck = false"),
    ("door = { stuck = true }", "door.stuck", "{ stuck = true", "{ stuck = false"),
    ("local door = { stuck = false } SHOP = { stuck = true }", "door['st' .. 'uck']",
     "SHOP = { stuck = true", "SHOP = { stuck = false")])
def test_state_does_not_pass_for_a_constant_that_the_patch_edits(shop, top, flag, old, new):
    script = RULES % (top, f"if n == 100 or n == 36000 then {flag} = n > 100 end "
                           f"state.x = {flag} and n > 36800 and n % 40 == 0 and 1 or 0")
    original, patch = shop.build_scripts(script, edited(script, old, new))
    proof = shop.json("prove", shop.play(original, 37001), "--build", patch,
                      *shop.check("expect(w.lua.state.x == 0)"), code=INCONCLUSIVE)
    assert "stuck, which is the game's state" in proof["reason"]


@pytest.mark.parametrize("assign", [
    "flags[1] = n > 100", "set(flags, n > 100)",
    pytest.param("set(n > 0 and flags or {}, n > 100)", marks=pytest.mark.xfail(
        strict=True, reason="state that is set through an alias passes for a constant"))])
def test_state_that_is_set_by_index_does_not_pass_for_a_constant(shop, assign):
    script = RULES % ("local flags = { true } local function set(list, to) list[1] = to end",
                      f"if n == 100 or n == 36000 then {assign} end "
                      "state.x = flags[1] and n > 36800 and n % 40 == 0 and 1 or 0")
    original, patch = shop.build_scripts(script, edited(script, "{ true }", "{ false }"))
    proof = shop.prove(shop.play(original, 37001), patch, *shop.check("expect(w.lua.state.x == 0)"))
    assert proof["verdict"] == "inconclusive" and "is the game's state" in proof["reason"]


DOORS = """local Door = {} Door.__index = Door
    function Door:jam(to) self.stuck = to end
    local function jam_all(list, to) for _, door in pairs(list) do door:jam(to) end end
    local function each(list, act) for _, one in pairs(list) do act(one) end end
    local doors = { front = setmetatable({ stuck = true }, Door) }
    local KINDS = { oak = setmetatable({ stuck = true, weight = 1 }, Door) }
    local function weigh(kind) return kind.stuck and kind.weight or 0 end"""


@pytest.mark.parametrize("assign", [
    "doors.front:jam(n > 100)", "jam_all(doors, n > 100)", "doors[next(doors)].stuck = n > 100",
    "for _, door in pairs(doors) do door.stuck = n > 100 end",
    "for _, door in next, doors do door.stuck = n > 100 end",
    "each(doors, function(door) door.stuck = n > 100 end)",
    "local function set(door, to) door.stuck = to end set(doors.front, n > 100)",
    "pcall(Door.jam, doors.front, n > 100)"])
def test_state_that_a_method_or_a_loop_sets_does_not_pass_for_a_constant(shop, assign):
    script = RULES % (DOORS, f"if n == 100 or n == 36000 then {assign} end "
                             "state.x = doors.front.stuck and n > 36800 and n % 40 == 0 and 1 or 0")
    original, patch = shop.build_scripts(script, edited(script, "true }", "false }"))
    proof = shop.prove(shop.play(original, 37001), patch, *shop.check("expect(w.lua.state.x == 0)"))
    assert proof["verdict"] == "inconclusive" and "is the game's state" in proof["reason"]


def test_a_table_that_functions_only_read_can_be_tuned(shop):
    script = RULES % (DOORS, "jam_all(doors, true) "
                             "if n == 36900 then state.x = weigh(KINDS.oak) end")
    original, patch = shop.build_scripts(script, edited(script, "true, weight", "false, weight"))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=DIFFERS)
    assert report["first_difference"]["step"] == 36900


ORCS = """local DEFS = { enemies = { orc = { hp = 5 } } }
    state.enemies = %s"""
WOUND = "if n == 150 then for _, one in pairs(state.enemies) do one.hp = one.hp - %d end end "


def test_a_table_that_only_has_a_written_ones_name_can_be_tuned(shop):
    script = RULES % (ORCS % "state.enemies or { { hp = 9 } }",
                      WOUND % 1 + "if n == 36900 then state.x = DEFS.enemies.orc.hp end")
    original, patch = shop.build_scripts(script, edited(script, "hp = 5", "hp = 6"))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=DIFFERS)
    assert report["first_difference"]["step"] == 36900


@pytest.mark.parametrize("first, step", [
    ("DEFS.enemies", ""),
    ("state.enemies or {}", "if n == 100 then state.enemies = DEFS.enemies end "
                            "if n == 200 then state.enemies = {} end ")
], ids=["at_the_top", "in_a_step"])
def test_a_table_that_is_written_under_its_own_name_elsewhere_is_state(shop, first, step):
    script = RULES % (ORCS % first,
                      step + WOUND % 0 + "if n == 36900 then state.x = DEFS.enemies.orc.hp end")
    original, patch = shop.build_scripts(script, edited(script, "hp = 5", "hp = 6"))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=INCONCLUSIVE)
    assert "enemies.orc.hp" in report["reason"]


# The scratch table was once large, and is made again with room for nothing.
CLAIMS = RULES % ("local claims = {}", """
    for i = 1, n == 36000 and 200 or 5 do claims[i * 37] = true end
    local first
    for id in pairs(claims) do first = first or id claims[id] = nil end
    if n >= 36980 then state.x = first end""")


def test_an_order_that_a_reload_changes_proves_nothing(shop):
    original, patch = shop.build_scripts(CLAIMS, CLAIMS + "\n-- Only a comment.")
    file = shop.play(original, 37001)
    report = shop.json("rerun", file, "--build", patch, code=INCONCLUSIVE)
    assert "changes play by itself" in report["reason"]
    proof = shop.prove(file, patch, *shop.check("expect(w.lua.state.x ~= 37)"))
    assert proof["verdict"] == "inconclusive", proof


NO_HOOK = edited(LUA_HOST, "bool reload(", "bool unused(")


@pytest.mark.parametrize("host, script, patched", [
    (NO_HOOK, CLAIMS, CLAIMS + "\n-- Only a comment."),
    (edited(LUA_HOST, "return run(", "return false && (run(", "))), true;", "))), true);"),
     CLAIMS + "\n-- Only a comment.", CLAIMS)], ids=["none", "declines"])
def test_nor_does_it_if_the_patch_brings_the_hook(shop, host, script, patched):
    file = shop.play(shop.build(host, script), 37001)
    proof = shop.prove(file, shop.build(LUA_HOST, patched),
                       *shop.check("expect(w.lua.state.x ~= 37)"))
    assert proof["verdict"] == "inconclusive" and "changes play by itself" in proof["reason"], proof


@pytest.mark.parametrize("step", [36900, 36980])
def test_nor_if_its_code_changes_something_else_too(shop, step):
    count = ("lua_State* lua =", "int count = 0; lua_State* lua =",
             "lua_getglobal(", f"count += n == {step} ? 1 : 0; lua_getglobal(")
    file = shop.play(shop.build(edited(NO_HOOK, *count), CLAIMS), 37001)
    patch = shop.build(edited(LUA_HOST, *count, "? 1", "? 2"), CLAIMS + "\n-- Only a comment.")
    proof = shop.prove(file, patch, *shop.check("expect(w.lua.state.x ~= 37)"))
    assert proof["verdict"] != "proved"


def test_nor_if_that_is_more_than_a_report_lists(shop):
    count = ("lua_State* lua =", "int counts[64] = {}; lua_State* lua =",
             "lua_getglobal(", "for (int& one : counts) one += n == 36980 ? 1 : 0; lua_getglobal(")
    file = shop.play(shop.build(edited(NO_HOOK, *count), CLAIMS), 37001)
    patch = shop.build(edited(LUA_HOST, *count, "? 1", "? 2"), CLAIMS + "\n-- Only a comment.")
    proof = shop.prove(file, patch, *shop.check("expect(w.lua.state.x ~= 37)"))
    assert proof["verdict"] == "inconclusive" and "too many other values" in proof["reason"], proof


@pytest.mark.parametrize("script_edit, host_edit", [
    (("36900 then state.x = 1", "36900 then state.x = 2"), ()),
    (("local HIT", "-- A comment.\nlocal HIT"), ("(lua, n)", "(lua, n + (n == 36900))"))],
    ids=["script", "code"])
def test_a_patch_that_brings_the_hook_is_tried_on_the_window(shop, script_edit, host_edit):
    script = RULES % ("", "if n == 36900 then state.x = 1 end")
    patch = shop.build(edited(LUA_HOST, *host_edit), edited(script, *script_edit))
    file = shop.play(shop.build(NO_HOOK, script), 37001)
    report = shop.json("rerun", file, "--build", patch, code=DIFFERS)
    assert report["first_difference"]["step"] == 36900 and report["from_step_0"] is None


@pytest.mark.xfail(strict=True, reason="journal/bugs/reload-changes-order.md")
def test_nor_does_it_if_only_the_patch_is_safe_to_reload(shop):
    original, patch = shop.build_scripts(edited(CLAIMS, "state or ", ""), CLAIMS)
    proof = shop.prove(shop.play(original, 37001), patch,
                       *shop.check("expect(w.lua.state.x ~= 37)"))
    assert proof["verdict"] != "proved"


def test_only_the_patch_need_be_safe_to_reload(shop):
    patched = RULES % ("", "state.x = state.x + 1")
    original, patch = shop.build_scripts(edited(patched, "state or ", ""),
                                         edited(patched, "HIT = 5", "HIT = 7"))
    report = shop.json("rerun", shop.play(original, 900), "--build", patch, code=DIFFERS)
    assert (report["first_step"], report["first_difference"]["step"]) == (600, 800)


HANDLERS = {"named": ("function door_hit(self) --[[door]] end function wall_hit(self) end",
                      "door_hit", "wall_hit"),
            "inner": ("function handlers() return function(self) --[[door]] end, "
                      "function(self) end end", "(handlers())", None)}


def try_handler(shop, top, kept):
    script = RULES % (top, f"if n == 100 then state.hit = {kept} end "
                           "if n == 36900 then state:hit() end "
                           "if n == 36950 then state.x = HIT end")
    original, patch = shop.build_scripts(
        script, edited(script, "--[[door]]", "state.hp = 0", "state.x = HIT", "state.x = -1"))
    return shop.json("rerun", shop.play(original, 37001), "--build", patch, code=None)


@pytest.mark.parametrize("case", HANDLERS)
def test_a_kept_function_is_stale_though_another_has_its_old_code(shop, case):
    report = try_handler(shop, *HANDLERS[case][:2])
    assert report["verdict"] == "inconclusive" and "which the patch edits" in report["reason"]


def test_a_kept_function_is_not_stale_because_its_twin_is_edited(shop):
    top, _, twin = HANDLERS["named"]
    assert try_handler(shop, top, twin)["first_difference"]["step"] == 36950


def test_a_kept_function_is_not_stale_because_a_slot_gets_another(shop):
    script = RULES % ("function walk() return 1 end function run() return 2 end GAITS = { walk }",
                      "if n == 100 then state.gait = walk end "
                      "if n == 36900 then state.x = GAITS[1]() end")
    original, patch = shop.build_scripts(script, edited(script, "{ walk }", "{ run }"))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=DIFFERS)
    assert report["first_difference"]["step"] == 36900


@pytest.mark.parametrize("top, keep, edit", [
    ("function think() BODY end", "state.think = think",
     ("BODY", "local function act() BODY end act() state.hp = 1")),
    ("function idle() BODY end AI = { medic = idle, grunt = idle }", "state.think = AI.medic",
     ("medic = idle", "medic = function() state.hp = 1 end")),
    ("function idle() BODY end AI = { medic = idle, grunt = idle }",
     "for _, key in ipairs({ 'think' }) do state[key] = AI.medic end",
     ("medic = idle", "medic = function() state.hp = 1 end")),
    ("function idle() BODY end AI = { medic = { think = idle }, grunt = { think = idle } }",
     "for key, value in pairs(AI.medic) do state[key] = value end",
     ("medic = { think = idle", "medic = { think = function() state.hp = 1 end")),
    ("function idle() BODY end AI = { medic = idle, grunt = idle } "
     "local function join(key, request) state[key] = request.brain end",
     "join('think', { brain = AI.medic })",
     ("medic = idle", "medic = function() state.hp = 1 end")),
    ("function idle() BODY end AI = { medic = idle, grunt = idle } DEFAULTS = { brain = idle } "
     "local function join(request) state.think = request.brain end", "join({ brain = AI.medic })",
     ("medic = idle", "medic = function() state.hp = 1 end")),
    ("function idle() BODY end AI = { idle, idle }", "state.think = AI[1]",
     ("{ idle,", "{ function() state.hp = 1 end,")),
], ids=["wrapped", "shared", "computed_key", "copied", "relayed", "relayed_by_a_known_name", "row"])
def test_it_is_if_it_may_have_come_from_that_slot(shop, top, keep, edit):
    script = RULES % (top, f"if n == 5000 then {keep} end if n == 36900 then state.think() end")
    original, patch = shop.build_scripts(*(
        edited(text, "BODY", "state.x = 1") for text in (script, edited(script, *edit))))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=INCONCLUSIVE)
    assert "the world keeps the old script's function" in report["reason"], report


@pytest.mark.xfail(strict=True, reason="journal/bugs/kept-function-from-a-changed-slot.md")
def test_but_not_if_a_setter_has_kept_it(shop):
    script = RULES % ("function walk() return 1 end function run() return 2 end GAITS = { walk } "
                      "local function set(one, gait) one.gait = gait end",
                      "if n == 100 then set(state, walk) end "
                      "if n == 36900 then state.x = GAITS[1]() end")
    original, patch = shop.build_scripts(script, edited(script, "{ walk }", "{ run }"))
    shop.json("rerun", shop.play(original, 37001), "--build", patch, code=DIFFERS)


@pytest.mark.xfail(strict=True, reason="journal/bugs/reload-changes-function-identity.md")
def test_a_function_that_has_always_tested_two_values_can_be_edited(shop):
    script = RULES % ("""function chase() end
        state.think, state.ids = state.think or chase, state.ids or { 7, 8 }
        local function hit(id)
          for i = 1, #state.ids do if state.ids[i] == id then state.x = state.x + 5 end end
        end""", "state.think() if n == 36900 then hit(7) end")
    original, patch = shop.build_scripts(script, edited(script, "x + 5", "x + 6"))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=DIFFERS)
    assert report["first_difference"]["step"] == 36900


MOODS = """
function calm(boss) boss.idle = boss.idle + 1 end
function angry(boss) boss.swings = boss.swings + 1 end
boss = boss or { think = calm, idle = 0, swings = 0, id = 1, seen = {} }
%s"""


def first_difference_with_a_kept_function(shop, top, step):
    script = RULES % (MOODS % top, f"if n == 100 then boss.think = angry end boss:think() {step}")
    original, patch = shop.build_scripts(script, edited(script, "HIT = 5", "HIT = 7"))
    report = shop.json("rerun", shop.play(original, 900), "--build", patch, code=DIFFERS)
    return report["first_step"], report["first_difference"]["step"]


@pytest.mark.parametrize("top, step", [
    ("", "if boss.think == angry then state.x = n end"),
    ("", "if rawequal(boss.think, angry) then state.x = n end"),
    ("local function same(a, b) return a == b end",
     "if same(boss.think, angry) then state.x = n end"),
    ("local speeds = { [calm] = 1, [angry] = 2 }", "state.x = speeds[boss.think] or 0"),
    ("local function see(f) boss.seen[f] = (boss.seen[f] or 0) + 1 end", "see(angry)")])
def test_a_kept_function_stays_equal_to_its_namesake(shop, top, step):
    assert first_difference_with_a_kept_function(shop, top, step) == (0, 800)


@pytest.mark.parametrize("top, step", [
    ("", "if boss.id == state.x then state.x = 0 end"),
    ("local function meet(a, b) return a ~= b and a.id end", "meet(boss, state)"),
    ("local function has(list, x) return list[1] == x end", "has({ 1 }, n)")])
def test_a_kept_function_that_is_only_called_needs_no_replay(shop, top, step):
    assert first_difference_with_a_kept_function(shop, top, step) == (600, 800)


def test_a_kept_function_stays_one_key_in_a_helper(shop):
    assert first_difference_with_a_kept_function(
        shop, "local function see(f) boss.seen[f] = (boss.seen[f] or 0) + 1 end",
        "if n == 700 then see(boss.think) see(angry) end")[1] == 800


@pytest.mark.xfail(strict=True, reason="journal/bugs/reload-changes-function-identity.md")
def test_a_kept_function_stays_one_key_in_a_helper_that_only_the_patch_calls(shop):
    script = RULES % (MOODS % "function same(a, b) return ({ [a] = true })[b] end",
                      "if n == 100 then boss.think = angry end --[[more]]")
    original, patch = shop.build_scripts(script, edited(
        script, "--[[more]]",
        "if n == 36900 and not same(boss.think, angry) then state.hp = 1 end"))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=None)
    assert report["verdict"] != "differs"


def test_state_that_is_written_through_a_moving_variable_is_no_constant(shop):
    script = RULES % ("local ROOMS = { hall = { door = {} }, cellar = { door = { stuck = true } } }"
                      " local room = ROOMS.hall", """
        if n == 100 or n == 36000 then room = ROOMS.cellar end
        if n == 101 or n == 36001 then room.door.stuck = n > 101 room = ROOMS.hall end
        state.x = ROOMS.cellar.door.stuck and n > 36800 and n % 40 == 0 and 1 or 0""")
    original, patch = shop.build_scripts(script, edited(script, "true }", "false }"))
    proof = shop.prove(shop.play(original, 37001), patch, *shop.check("expect(w.lua.state.x == 0)"))
    assert proof["verdict"] == "inconclusive", proof


@pytest.mark.parametrize("call", [
    "pcall(reset, state, DEFS)", "each({state}, reset, DEFS)",
    pytest.param("each(DEFS, function(kind, one) one.hp = kind.hp end)", marks=pytest.mark.xfail(
        strict=True, reason="journal/bugs/lua-writes-followed-too-far.md"))])
def test_a_table_that_a_callback_only_reads_can_be_tuned(shop, call):
    script = RULES % ("""local DEFS = { orc = { hp = 5 } }
        local function reset(one, kinds) one.hp = kinds.orc.hp end
        local function each(list, act, more)
          for _, one in pairs(list) do act(one, more or state) end
        end""", f"if n == 36900 then {call} end")
    original, patch = shop.build_scripts(script, edited(script, "hp = 5", "hp = 6"))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=DIFFERS)
    assert report["first_difference"]["step"] == 36900


@pytest.mark.parametrize("call", [
    "timed('doors', jam, DOORS.cellar, n)", "each_pair(DOORS, jam_pair, n)",
    "pcall(each, DOORS, jam, n)", "xpcall(jam, print, DOORS.cellar, n)",
    "tell('ann', jam, DOORS.cellar, n)"])
def test_state_that_a_callback_sets_is_no_constant(shop, call):
    script = RULES % ("""local DOORS = { cellar = { stuck = true } }
        local function jam(door, n) door.stuck = n > 100 end
        local function jam_pair(name, door, n) door.stuck = n > 100 end
        local function each(list, act, ...) for _, one in pairs(list) do act(one, ...) end end
        local function each_pair(all, act, ...) for k, v in pairs(all) do act(k, v, ...) end end
        local function tell(who, act, door, n, done) act(door, n) if done then done(who) end end
        local function timed(label, act, ...) return act(...) end""", f"""
        if n == 100 or n == 36000 then {call} end
        state.x = DOORS.cellar.stuck and n > 36800 and n % 40 == 0 and 1 or 0""")
    original, patch = shop.build_scripts(script, edited(script, "true }", "false }"))
    proof = shop.prove(shop.play(original, 37001), patch, *shop.check("expect(w.lua.state.x == 0)"))
    assert proof["verdict"] == "inconclusive" and "is the game's state" in proof["reason"], proof


@pytest.mark.xfail(strict=True, reason="journal/bugs/callback-writes-missed.md")
@pytest.mark.parametrize("call", ["each_unit(2, heal, POTION)", "Squad.each(state, heal, POTION)",
                                  "apply(state.units[1], heal, POTION)"])
def test_what_a_callback_gets_second_is_not_taken_for_its_first(shop, call):
    script = RULES % ("""local POTION, Squad = { hp = 5 }, {}
        state.units = state.units or { { hp = 1 } }
        local function heal(unit, potion) unit.hp = unit.hp + potion.hp end
        local function each_unit(r, act, ...) for _, u in pairs(state.units) do act(u, ...) end end
        function Squad:each(act, ...) for _, u in pairs(self.units) do act(u, ...) end end
        local function apply(unit, act, ...) act(unit, ...) end""",
                      f"if n == 36900 then {call} end")
    original, patch = shop.build_scripts(script, edited(script, "hp = 5", "hp = 6"))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=DIFFERS)
    assert report["first_difference"]["step"] == 36900


def test_state_that_is_written_through_a_new_table_is_no_constant(shop):
    script = RULES % ("local DEFS = { door = { stuck = true } } level = level or { door = {} } "
                      "local function start(way) level = { door = way } end", """
        if n == 100 or n == 36000 then start(DEFS.door) end
        if n == 101 or n == 36001 then level.door.stuck = n > 101 level = { door = {} } end
        state.x = DEFS.door.stuck and n > 36800 and n % 40 == 0 and 1 or 0""")
    original, patch = shop.build_scripts(script, edited(script, "true }", "false }"))
    proof = shop.prove(shop.play(original, 37001), patch, *shop.check("expect(w.lua.state.x == 0)"))
    assert proof["verdict"] == "inconclusive", proof


@pytest.mark.xfail(strict=True, reason="journal/bugs/callback-writes-missed.md")
def test_a_constant_can_be_tuned_though_a_function_makes_the_state_anew(shop):
    script = RULES % ("local DEFS = { boss = { hp = 5 } } function restart() state = { x = 0 } end",
                      "if n == 10 then state.boss = {} end if n == 20 then state.boss.hp = 2 end "
                      "if n == 36900 then state.x = DEFS.boss.hp end")
    original, patch = shop.build_scripts(script, edited(script, "hp = 5", "hp = 6"))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=DIFFERS)
    assert report["first_difference"]["step"] == 36900


STACK = """function calm() end
    ALL = { calm }
    boss = boss or { stack = { calm } }"""
HAS_SNAPPED = "n == 36900 and boss.stack[#boss.stack] ~= ALL[1]"


def test_a_patch_may_test_a_kept_function_against_an_entry(shop):
    script = RULES % (STACK, "if n < 0 then state.x = 1 end")
    original, patch = shop.build_scripts(script, edited(script, "n < 0", HAS_SNAPPED))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=INCONCLUSIVE)
    assert "may compare it with the reloaded one" in report["reason"]


def test_or_have_an_old_helper_do_so(shop):
    script = RULES % (STACK + """
        local function has(list, wanted)
          for _, one in ipairs(list) do if one == wanted then return true end end
        end""", "if has(state, -1) or n < 0 then state.x = 1 end")
    original, patch = shop.build_scripts(
        script, edited(script, "n < 0", "n == 36900 and not has(ALL, boss.stack[1])"))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=INCONCLUSIVE)
    assert "may compare it with the reloaded one" in report["reason"]


def test_even_one_of_a_list_that_gets_it_only_later(shop):
    script = RULES % (STACK + " state.queue = state.queue or { 'idle' }",
                      "if n == 36890 then state.queue[1] = boss.stack[1] end "
                      "if n < 0 then state.x = 1 end")
    original, patch = shop.build_scripts(
        script, edited(script, "n < 0", "n == 36900 and state.queue[1] ~= ALL[1]"))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=INCONCLUSIVE)
    assert "may compare it with the reloaded one" in report["reason"], report


def test_or_make_an_old_such_test_matter(shop):
    script = RULES % (STACK, "if n == 36900 and boss.stack[1] == ALL[1] then state.x = 1 end")
    original, patch = shop.build_scripts(edited(script, "n == 36900", "n < 0"), script)
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=INCONCLUSIVE)
    assert "may compare it with the reloaded one" in report["reason"], report


@pytest.mark.xfail(strict=True, reason="journal/bugs/reload-changes-function-identity.md")
def test_so_may_an_original_that_is_not_safe_to_reload(shop):
    script = RULES % (STACK, f"if {HAS_SNAPPED} then state.x = 1 end")
    original, patch = shop.build_scripts(edited(script, "boss or ", ""), script)
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=None)
    assert report["verdict"] != "differs"
