"""A patch to a script changes its functions, and nothing else that the world holds."""
import re

import pytest

from harness import BUILD, DIFFERS, INCONCLUSIVE
from workshop import LUA_HOST, Workshop, edited, serve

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


def outcome_of(report):
    """How it was tried, and the step of its first difference or else its verdict."""
    return report["method"], (report["first_difference"] or {}).get("step", report["verdict"])


def try_edit(shop, script, *edits, steps=37001, flags=()):
    original, patch = shop.build_scripts(script, edited(script, *edits))
    return shop.json("rerun", shop.play(original, steps), "--build", patch, *flags, code=None)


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
    assert outcome_of(report) == ("script_swap", 800)


def test_a_script_that_draws_random_numbers_is_tried_on_the_window(shop):
    script = RULES % ("", "state.x = state.x + math.random(6)")
    original, patch = shop.build_scripts(script, edited(script, "HIT = 5", "HIT = 7"))
    report = shop.json("rerun", shop.play(original, 900), "--build", patch, code=DIFFERS)
    assert (report["first_step"], report["first_difference"]["step"]) == (600, 800)


@pytest.mark.parametrize("top, addition", [
    ("local stuck = false", "-- To do."), ("", "stuck = false")])
def test_a_stuck_flag_is_not_reset_by_a_patch_that_fixes_nothing(shop, top, addition):
    script = RULES % (top, "if n == 36500 then stuck = true end "
                           "state.x = stuck and n % 40 == 0 and 1 or 0")
    original, patch = shop.build_scripts(script, f"{script}\n{addition}")
    proof = shop.json("prove", shop.play(original, 37001), "--build", patch,
                      *shop.check("expect(w.lua.state.x == 0)"), code=None)
    assert proof["verdict"] == "still_fails"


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
                      *shop.check("expect(w.lua.state.x == 0)"), code=None)
    assert proof["verdict"] == "still_fails"


@pytest.mark.parametrize("assign", [
    "flags[1] = n > 100", "set(flags, n > 100)",
    "set(n > 0 and flags or {}, n > 100)"])
def test_state_that_is_set_by_index_does_not_pass_for_a_constant(shop, assign):
    script = RULES % ("local flags = { true } local function set(list, to) list[1] = to end",
                      f"if n == 100 or n == 36000 then {assign} end "
                      "state.x = flags[1] and n > 36800 and n % 40 == 0 and 1 or 0")
    original, patch = shop.build_scripts(script, edited(script, "{ true }", "{ false }"))
    proof = shop.prove(shop.play(original, 37001), patch, *shop.check("expect(w.lua.state.x == 0)"))
    assert proof["verdict"] == "still_fails", proof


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
    assert proof["verdict"] == "still_fails", proof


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
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=DIFFERS)
    assert outcome_of(report) == ("from_step_0", 36900 if step else 0)


# The scratch table was once large, and is made again with room for nothing.
CLAIMS = RULES % ("local claims = {}", """
    for i = 1, n == 36000 and 200 or 5 do claims[i * 37] = true end
    local first
    for id in pairs(claims) do first = first or id claims[id] = nil end
    if n >= 36980 then state.x = first end""")


def test_a_patch_leaves_the_order_of_a_table_alone(shop):
    original, patch = shop.build_scripts(CLAIMS, CLAIMS + "\n-- Only a comment.")
    file = shop.play(original, 37001)
    report = shop.json("rerun", file, "--build", patch)
    assert outcome_of(report) == ("script_swap", "equivalent")
    proof = shop.prove(file, patch, *shop.check("expect(w.lua.state.x ~= 37)"))
    assert proof["verdict"] == "still_fails", proof


NO_HOOK = edited(LUA_HOST, "bool reload(", "bool unused(")


@pytest.mark.parametrize("host, script, patched", [
    (NO_HOOK, CLAIMS, CLAIMS + "\n-- Only a comment."),
    (edited(LUA_HOST, "return run(", "return false && (run(", "))), true;", "))), true);"),
     CLAIMS + "\n-- Only a comment.", CLAIMS)], ids=["none", "declines"])
def test_it_does_though_it_brings_a_reload_hook(shop, host, script, patched):
    file = shop.play(shop.build(host, script), 37001)
    proof = shop.prove(file, shop.build(LUA_HOST, patched),
                       *shop.check("expect(w.lua.state.x ~= 37)"))
    assert proof["verdict"] == "still_fails", proof


@pytest.mark.parametrize("step", [36900, 36980])
def test_it_does_though_its_code_changes_something_else_too(shop, step):
    count = ("lua_State* lua =", "int count = 0; lua_State* lua =",
             "lua_getglobal(", f"count += n == {step} ? 1 : 0; lua_getglobal(")
    file = shop.play(shop.build(edited(NO_HOOK, *count), CLAIMS), 37001)
    patch = shop.build(edited(LUA_HOST, *count, "? 1", "? 2"), CLAIMS + "\n-- Only a comment.")
    proof = shop.prove(file, patch, *shop.check("expect(w.lua.state.x ~= 37)"))
    assert proof["verdict"] == "still_fails", proof


def test_it_does_though_that_is_more_than_a_report_lists(shop):
    count = ("lua_State* lua =", "int counts[64] = {}; lua_State* lua =",
             "lua_getglobal(", "for (int& one : counts) one += n == 36980 ? 1 : 0; lua_getglobal(")
    file = shop.play(shop.build(edited(NO_HOOK, *count), CLAIMS), 37001)
    patch = shop.build(edited(LUA_HOST, *count, "? 1", "? 2"), CLAIMS + "\n-- Only a comment.")
    proof = shop.prove(file, patch, *shop.check("expect(w.lua.state.x ~= 37)"))
    assert proof["verdict"] == "still_fails", proof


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


def test_it_does_though_only_the_patch_is_safe_to_reload(shop):
    original, patch = shop.build_scripts(edited(CLAIMS, "state or ", ""), CLAIMS)
    proof = shop.prove(shop.play(original, 37001), patch,
                       *shop.check("expect(w.lua.state.x ~= 37)"))
    assert proof["verdict"] == "still_fails", proof


def test_a_harmless_change_to_the_top_level_hides_no_difference(shop):
    patched = RULES % ("", "state.x = state.x + 1")
    original, patch = shop.build_scripts(edited(patched, "state or ", ""),
                                         edited(patched, "HIT = 5", "HIT = 7"))
    report = shop.json("rerun", shop.play(original, 900), "--build", patch, code=DIFFERS)
    assert (report["first_step"], report["first_difference"]["step"]) == (0, 800)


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
def test_a_kept_function_is_edited_though_another_has_its_old_code(shop, case):
    report = try_handler(shop, *HANDLERS[case][:2])
    assert outcome_of(report) == ("script_swap", 36900)


def test_a_kept_function_is_not_edited_because_its_twin_is_edited(shop):
    top, _, twin = HANDLERS["named"]
    assert try_handler(shop, top, twin)["first_difference"]["step"] == 36950


def test_a_kept_function_is_not_edited_because_a_slot_gets_another(shop):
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
def test_it_is_if_it_came_from_that_slot(shop, top, keep, edit):
    script = RULES % (top, f"if n == 5000 then {keep} end if n == 36900 then state.think() end")
    original, patch = shop.build_scripts(*(
        edited(text, "BODY", "state.x = 1") for text in (script, edited(script, *edit))))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=DIFFERS)
    assert report["first_difference"]["step"] == 36900


def test_nor_is_it_edited_if_a_setter_has_kept_it(shop):
    script = RULES % ("function walk() return 1 end function run() return 2 end GAITS = { walk } "
                      "local function set(one, gait) one.gait = gait end",
                      "if n == 100 then set(state, walk) end "
                      "if n == 36900 then state.x = GAITS[1]() end")
    original, patch = shop.build_scripts(script, edited(script, "{ walk }", "{ run }"))
    shop.json("rerun", shop.play(original, 37001), "--build", patch, code=DIFFERS)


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
    assert first_difference_with_a_kept_function(shop, top, step) == (600, 800)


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


def test_a_kept_function_stays_one_key_in_a_helper_that_only_the_patch_calls(shop):
    script = RULES % (MOODS % "function same(a, b) return ({ [a] = true })[b] end",
                      "if n == 100 then boss.think = angry end --[[more]]")
    original, patch = shop.build_scripts(script, edited(
        script, "--[[more]]",
        "if n == 36900 and not same(boss.think, angry) then state.hp = 1 end"))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=None)
    assert report["verdict"] == "equivalent"


def test_state_that_is_written_through_a_moving_variable_is_no_constant(shop):
    script = RULES % ("local ROOMS = { hall = { door = {} }, cellar = { door = { stuck = true } } }"
                      " local room = ROOMS.hall", """
        if n == 100 or n == 36000 then room = ROOMS.cellar end
        if n == 101 or n == 36001 then room.door.stuck = n > 101 room = ROOMS.hall end
        state.x = ROOMS.cellar.door.stuck and n > 36800 and n % 40 == 0 and 1 or 0""")
    original, patch = shop.build_scripts(script, edited(script, "true }", "false }"))
    proof = shop.prove(shop.play(original, 37001), patch, *shop.check("expect(w.lua.state.x == 0)"))
    assert proof["verdict"] == "still_fails", proof


@pytest.mark.parametrize("call", [
    "pcall(reset, state, DEFS)", "each({state}, reset, DEFS)",
    "each(DEFS, function(kind, one) one.hp = kind.hp end)"])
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
    assert proof["verdict"] == "still_fails", proof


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
    assert proof["verdict"] == "still_fails", proof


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
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=None)
    assert outcome_of(report) == ("script_swap", "equivalent")


def test_or_have_an_old_helper_do_so(shop):
    script = RULES % (STACK + """
        local function has(list, wanted)
          for _, one in ipairs(list) do if one == wanted then return true end end
        end""", "if has(state, -1) or n < 0 then state.x = 1 end")
    original, patch = shop.build_scripts(
        script, edited(script, "n < 0", "n == 36900 and not has(ALL, boss.stack[1])"))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=None)
    assert outcome_of(report) == ("script_swap", "equivalent")


def test_even_one_of_a_list_that_gets_it_only_later(shop):
    script = RULES % (STACK + " state.queue = state.queue or { 'idle' }",
                      "if n == 36890 then state.queue[1] = boss.stack[1] end "
                      "if n < 0 then state.x = 1 end")
    original, patch = shop.build_scripts(
        script, edited(script, "n < 0", "n == 36900 and state.queue[1] ~= ALL[1]"))
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=None)
    assert outcome_of(report) == ("script_swap", "equivalent")


def test_or_make_an_old_such_test_matter(shop):
    script = RULES % (STACK, "if n == 36900 and boss.stack[1] == ALL[1] then state.x = 1 end")
    original, patch = shop.build_scripts(edited(script, "n == 36900", "n < 0"), script)
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=None)
    assert outcome_of(report) == ("script_swap", 36900)


def test_so_may_an_original_that_is_not_safe_to_reload(shop):
    script = RULES % (STACK, f"if {HAS_SNAPPED} then state.x = 1 end")
    original, patch = shop.build_scripts(edited(script, "boss or ", ""), script)
    report = shop.json("rerun", shop.play(original, 37001), "--build", patch, code=None)
    assert report["verdict"] == "equivalent"


@pytest.mark.parametrize("top, step, old, new, reason", [
    ("RENT = 2", "state.x = n >= 36900 and RENT or 0", "RENT = 2", "RENT = 3", "script_top_level"),
    ("local list = { 1 }", "state.x = n >= 36900 and 0 or 0", "and 0", "and #list",
     "script_lost_variable"),
    ("function start() return 1 end state.seed = start()", "", "return 1", "return 2", "set_up"),
    ("go = coroutine.wrap(function() while true do coroutine.yield() end end)", "go()", "while",
     "local more = 1 while", "script_suspended_call")])
def test_what_cannot_be_swapped_is_named_and_needs_the_start(shop, top, step, old, new, reason):
    script = RULES % (top, step)
    host = edited(LUA_HOST, '"string", luaopen_string', '"coroutine", luaopen_coroutine')
    original, patch = shop.build(host, script), shop.build(host, edited(script, old, new))
    file, window = shop.play(original, 37001), shop.folder / "window.tickrec"
    report = shop.json("rerun", file, "--build", patch, code=None)
    assert report["method"] == "from_step_0"
    assert [obstacle["kind"] for obstacle in report["obstacles"]] == [reason]
    shop.tickrec("export", file, "--window-only", "-o", window)
    report = shop.json("rerun", window, "--build", patch, code=INCONCLUSIVE)
    assert report["doubt"] == "cannot_start"


def test_a_script_and_its_host_may_change_together(shop):
    script = RULES % ("", "")
    host = edited(LUA_HOST, "check(lua_pcall(lua, 1,",
                  "lua_pushinteger(lua, 2); check(lua_pcall(lua, 2,")
    patch = shop.build(host, edited(script, "(n)", "(n, times)", "- HIT", "- HIT * times"))
    report = shop.json("rerun", shop.play(shop.build(LUA_HOST, script), 900), "--build", patch,
                       code=DIFFERS)
    assert outcome_of(report) == ("script_swap", 800)
    assert report["first_difference"]["fields"][0]["patched"] == "90"


def test_an_order_that_goes_by_addresses_outlives_a_swap(shop):
    script = RULES % ("", """local set = {} for i = 1, 9 do set[{ id = i }] = true end
        state.x = next(set).id --[[more]]""")
    report = try_edit(shop, script, "--[[more]]", "if n < 0 then error('a new text') end",
                      steps=900, flags=["--from", 600])
    assert outcome_of(report) == ("script_swap", "equivalent")


def test_one_edited_function_in_place_of_another_is_a_difference(shop):
    script = RULES % ("""local function walk() return function() return 1 end end
        local function run() return function() return 2 end end""",
                      "if n == 700 then state.gait = (n > 0 and walk or run)() end")
    report = try_edit(shop, script, "return 1", "return 3", "return 2", "return 4",
                      "n > 0", "n < 0", steps=900)
    assert outcome_of(report) == ("script_swap", 700)


@pytest.mark.parametrize("top_edit, result", [((), ("script_swap", 700)),
                                              (("state or ", ""), ("from_step_0", "inconclusive"))])
def test_so_is_a_function_in_place_of_one_with_the_same_code(shop, top_edit, result):
    script = RULES % ("function idle() end\nfunction dead() end",
                      "if n == 700 then state.mood = idle end")
    report = try_edit(shop, script, "= idle", "= dead", *top_edit, steps=900)
    assert outcome_of(report) == result


BARD = BUILD / "tests/rerun/bard"
VOICE_FIX = {"< -9 then": "<  0 then"}


def bard(shop, edits, variant="original"):
    library = (BARD / f"bard_{variant}.so").read_bytes()
    for old, new in edits.items():
        assert library.count(old.encode()) == 1 and len(old) == len(new)
        library = library.replace(old.encode(), new.encode())
    (shop.folder / "bard.so").write_bytes(library)
    return ["--build", shop.folder / "bard.so"]


def song(shop, config=""):
    return shop.record(config, BARD / "bard_original.so").file


def uncommented(*lines):
    return {f"--[[ {line} ]]": f"     {line}   " for line in lines}


@pytest.mark.parametrize("config", ["", "no reload"])
def test_a_scripts_fix_is_proved_on_the_marks_own_window(shop, config):
    proof = shop.json("prove", song(shop, config), *bard(shop, VOICE_FIX),
                      *shop.check("expect(w.voice >= 0)"))
    assert (proof["verdict"], proof["first_step"]) == ("proved", 100)
    assert proof["first_difference"]["step"] == 145
    assert proof["carried_over"] == ["sing (bard.lua:14) has its new body"]


def test_a_scripts_new_counter_has_its_past_and_its_new_constant_needs_none(shop):
    file = song(shop)
    constant = uncommented("local sung = 0", "if sung == 25 then state.voice = 1 end")
    assert shop.json("rerun", file, *bard(shop, constant))["first_step"] == 100
    counter = bard(shop, uncommented("sung = sung + 1") | constant)
    report = shop.json("rerun", file, *counter, "--from", 100, code=DIFFERS)
    assert "`sung`" in report["from_step_0"] and report["first_difference"]["step"] == 125
    report = shop.json("rerun", file, *counter, "--afresh")
    assert (report["method"], report["started_afresh"]) == ("script_swap", ["sung of bard.lua"])


@pytest.mark.parametrize("lines, in_window, from_step_0", [
    (["if step % 30 == 0 then state.encores = (state.encores or 0) + 1 end"], 120, 30),
    (["if step % 30 == 0 then bows = (bows or 0) + 1 end"], 120, 30),
    (["if step == 50 then state.tired = true end",
      "if step == 130 and not state.tired then state.voice = 1 end"], 130, 50),
    (['if step == 50 then state["ti" .. "red"] = true end',
      "if step == 130 and not state.tired then state.voice = 1 end"], 130, 50),
    (["if step == 50 then state.promises.voice = 1 end",
      "if step == 130 and not state.promises.voice then state.voice = 1 end"], 130, 50)])
def test_a_new_key_has_its_past_only_from_step_0(shop, lines, in_window, from_step_0):
    case = ["rerun", song(shop), *bard(shop, uncommented(*lines))]
    assert outcome_of(shop.json(*case, code=DIFFERS)) == ("script_swap", in_window)
    assert outcome_of(shop.json(*case, "--from", 0, code=DIFFERS))[1] == from_step_0


@pytest.mark.parametrize("variant, edits, result", [
    ("original", {"= state or {": "=          {"}, "equivalent"),
    ("original", {"{ voice = 85,": "{ voice = 86,"}, 0),
    ("new_binding", {"--[[ .. encore() ]]": "     .. encore()   "}, 5),
    ("moved", {}, "equivalent")])
def test_a_change_to_how_lua_is_set_up_is_played_from_step_0(shop, variant, edits, result):
    report = shop.json("rerun", song(shop), *bard(shop, edits, variant), code=None)
    assert outcome_of(report) == ("from_step_0", result)


@pytest.mark.parametrize("config, edits", [("", {"applause + 20": "applause + 21"}),
                                           ("cheers", {"CHEER = 1": "CHEER = 2"})])
def test_a_closure_that_waits_is_played_with_its_new_rules(shop, config, edits):
    report = shop.json("rerun", song(shop, config), *bard(shop, edits), code=DIFFERS)
    assert outcome_of(report) == ("script_swap", 150)


def test_an_order_that_goes_by_addresses_does_not_make_any_edit_differ(shop):
    script = RULES % ("", """local set = {} for i = 1, 9 do set[{ id = i }] = true end
        state.x = next(set).id --[[more]]""")
    harmless = "--[[more]]", "if n < 0 then error('a new text') end"
    report = try_edit(shop, script, *harmless, steps=900)
    assert (report["verdict"], report["confirmed"]) == ("equivalent", True)
    assert any("addresses" in line for line in report["not_compared"])
    report = try_edit(shop, script, harmless[0], "if n == 5 then state.hp = 1 end", steps=900)
    assert report["verdict"] == "differs"


def test_but_its_own_room_may_not_crash_long_after_that_order_has_left_a_doubt(shop):
    """Only a text's unused end keeps the order. The original's is learnt from its crash."""
    host = edited(LUA_HOST, "check(lua_pcall(lua, 1, 0, 0));", """check(lua_pcall(lua, 1, 1, 0));
        if (n == 5) snprintf(text, 32, "ok %lld", lua_tointeger(lua, -1)), text[2] = 0;
        lua_settop(lua, 0);""", "lua_State* lua =", "char* text = new char[32](); lua_State* lua =")
    script = """local set = {} for i = 1, 9 do set[{ id = i }] = true end
        function on_step(n)
          local order = 0 for key in pairs(set) do order = order * 10 + key.id end
          if n == 300 and order ~= 111111111 then error(("order %d"):format(order)) end
          --[[more]] return order
        end"""
    crash = serve(shop.build(host, script), shop.new_folder(), 300, (), 300, shop.env, None)
    script = edited(script, "111111111", re.search(r"order (\d+)", crash.stderr)[1])

    def try_harmless_edit(script):
        patch = shop.build(host, edited(script, "--[[more]]", "if n < 0 then error('new') end"))
        file = shop.play(shop.build(host, script), 900)
        return shop.json("rerun", file, "--build", patch, code=None)
    report = try_harmless_edit(script)
    assert (report["verdict"], report["patched"]["stop"]["step"]) == ("crashed", 300)
    report = try_harmless_edit(edited(script, "n == 300", "n == 999"))
    assert report["confirmed"] and "in step 5" in str(report["not_compared"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_nor_one_that_comes_with_a_change_to_the_host(shop):
    script = RULES % ("", """local set, order = {}, 0 for i = 1, 9 do set[{ id = i }] = true end
        for key in pairs(set) do order = order * 10 + key.id end state.x = order --[[more]]""")
    patch = shop.build(edited(LUA_HOST, "lua_State* lua =", "long unused[9]{}; lua_State* lua ="),
                       edited(script, "--[[more]]", "if n < 0 then error('a new text') end"))
    file = shop.play(shop.build(LUA_HOST, script), 900)
    assert shop.json("rerun", file, "--build", patch, code=None)["verdict"] != "differs"


def test_but_another_order_that_set_up_gives_does(shop):
    """Both keys have one place in the table, which the first gets."""
    script = RULES % ("""local function fill(set) set[100], set[200] = 1, 1 return set end
        local set = fill({})""", "if n == 5 then state.x = next(set) end")
    report = try_edit(shop, script, "set[100], set[200]", "set[200], set[100]", steps=900)
    assert outcome_of(report) == ("from_step_0", 5)


@pytest.mark.parametrize("set_up, use, old, new", [
    ("return {1, nil, 3}", "#made", "{1, nil, 3}", "{[1] = 1, [3] = 3}"),
    ("local set = {n = 3} set[100], set[103], set[106] = 1, 1, 1 set.n = 4 return set",
     "(function() local all = '' for key in pairs(made) do all = all .. key end return all end)()",
     "set[100], set[103], set[106]", "set[106], set[103], set[100]"),
    ("collectgarbage('restart')", "collectgarbage('isrunning')", "restart", "stop")],
    ids=["hole", "named_field", "collector"])
def test_so_does_all_else_that_set_up_leaves_behind_its_values(shop, set_up, use, old, new):
    script = RULES % (f"local function set_up() {set_up} end local made = set_up()",
                      f"if n == 5 then state.x = {use} end")
    assert try_edit(shop, script, old, new, steps=900)["verdict"] == "differs"


def test_so_does_one_that_the_patchs_constructor_gives(shop):
    host = "#include <vector>\n" + edited(
        LUA_HOST, "lua_settop(lua, 0);", "lua_settop(lua, 0), slots.reserve(4);",
        "lua_pushinteger(lua, n);", "lua_pushinteger(lua, n == 5 ? slots.capacity() : n);",
        "lua_State* lua =", "std::vector<int> slots; lua_State* lua =")
    script = RULES % ("", "state.x = n --[[more]]")
    patch = shop.build(edited(host, "reserve(4)", "reserve(64)"), edited(script, "more", "less"))
    file = shop.play(shop.build(host, script), 900)
    report = shop.json("rerun", file, "--build", patch, code=None)
    assert outcome_of(report) == ("from_step_0", 5)


def test_a_key_that_is_an_object_does_not_hide_the_order_of_numbered_ones(shop):
    script = RULES % ("""local function set_up()
          local set = {[{}] = 1} set[100], set[103], set[106] = 1, 1, 1 return set
        end
        local made = set_up()""", """if n == 5 then
          state.x = ""
          for key in pairs(made) do if type(key) == "number" then state.x = state.x .. key end end
        end""")
    report = try_edit(shop, script, "set[100], set[103], set[106]", "set[106], set[103], set[100]",
                      steps=900)
    assert report["verdict"] != "equivalent"


def test_but_a_harmless_edit_does_not_differ_by_such_a_table(shop):
    script = RULES % ("""local set = {a = 1, b = 1, c = 1}
        for i = 1, 9 do set[{ id = i }] = 1 end""", """state.x = ""
        for key in pairs(set) do state.x = state.x .. (key.id or key) end --[[more]]""")
    harmless = "--[[more]]", "if n < 0 then error('a new text') end"
    assert try_edit(shop, script, *harmless, steps=900)["verdict"] != "differs"
