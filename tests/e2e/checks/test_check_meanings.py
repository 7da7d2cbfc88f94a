"""A check's condition means what it would in the game, or is an error that says why not."""
import pytest

from harness import CHECK_FAILED, COULD_NOT_RUN
from workshop import LUA_HOST, Workshop, edited, world

GAME = world("""
    Goal goal = Goal::None;
    Anim anim = Anim::Idle;
    Tool tool = Tool::None;
    std::string label = "Idle";
    bool is_on = true, &power = is_on, *lamp = &is_on;
    std::atomic<bool> is_ready = true, &ready = is_ready;
    std::atomic_flag is_free = true;
    char map[2][4] = {"#.#", "#.#"};
    std::chrono::seconds stunned{0};
    std::chrono::milliseconds longest{500}, fuse{2000}, &timer = fuse;
    std::atomic<std::chrono::seconds> dazed{}, *daze = &dazed;
    std::atomic<std::chrono::milliseconds> limit{longest};
    std::optional<std::chrono::seconds> slowed = stunned;
    std::reference_wrapper<std::chrono::seconds> stun = stunned;
    std::reference_wrapper<bool> light = is_on;
    int hp = 1;
    std::atomic_ref<int> shared_hp{hp};
    std::chrono::sys_seconds woke{};
    std::atomic<std::chrono::sys_seconds> rose{};
    std::chrono::sys_time<std::chrono::milliseconds> due{longest};""", """
    if (n != 70) return;
    anim = Anim::None, goal = Goal::Chase, label = "None", map[1][1] = '#';
    is_ready = is_on = false, is_free.clear();
    slowed = dazed = stunned = std::chrono::seconds(2), rose = woke += stunned, hp = 0;""", """
    enum class Goal { None, Idle = None, Chase };
    enum class Anim { None, Idle };
    enum class Tool { None, Axe };""", ["atomic", "chrono", "functional", "optional", "string"])


@pytest.fixture(scope="module")
def find(tmp_path_factory):
    shop = Workshop(tmp_path_factory.mktemp("shop"))
    file = shop.play(shop.build(GAME), 100)
    return lambda condition, code: shop.json("find", file, *shop.check(f"expect({condition})"),
                                             code=code)


@pytest.mark.parametrize("condition", [
    "w.power", "w.ready", "w.is_free", "w.lamp == true", 'w.tool == "None" and w.goal == "Idle"',
    'w.anim == "Idle"', 'w.goal and rawequal(w.anim, "Idle")', 'w.map[1]:byte(2) ~= 35',
    'w.goal and w.anim == "Idle"', 'w.goal and w.label == "Idle"',
    "w.stunned <= w.longest", "w.stunned ~= w.fuse", "w.timer > w.stunned", "w.stunned + 1 < 2"])
def test_it_fails_when_the_game_would_find_it_false(find, condition):
    assert find(condition, CHECK_FAILED)["step"] == 70


@pytest.mark.parametrize("condition", [
    "w.dazed <= w.longest", "w.stunned <= w.limit", "w.dazed <= w.limit", "w.dazed ~= w.fuse",
    "w.dazed == 0", "w.daze <= w.longest", "w.slowed <= w.longest", "w.stun ~= w.fuse", "w.light",
    "w.shared_hp ~= 0", "w.woke <= w.due", "w.rose <= w.due"])
def test_a_wrapped_value_keeps_its_meaning(find, condition):
    assert find(condition, CHECK_FAILED)["step"] == 70


@pytest.mark.parametrize("condition, words", [
    ("w.lamp", "points to a bool"), ("w.map[1][1] ~= 35", "text:byte"),
    ("w.stunned * 2 <= w.longest", "more than one unit"),
    ("w.dazed * 2 <= w.longest", "more than one unit")])
def test_it_does_not_pass_for_being_unclear(find, condition, words):
    assert words in find(condition, COULD_NOT_RUN)["error"]


POINTERS = world("""
    Unit own[8], *units = g_units, *squad = own, *boss = &g_boss, *lone = new Unit;
    char* arena = new char[4000]();
    Unit* pooled = new (arena + 64) Unit[8];
    std::vector<Unit> list = std::vector<Unit>(8);
    Unit* tail = list.data() + 2;
    unsigned __int128 guid = 0, low = (unsigned __int128)9 << 64, high = low * 2;
    __int128 debt = 0;
    long double fuel = 0;
    __float128 mass = 0;
    _Float16 height = 1.5;
    std::complex<float> phase{1, 0};""", """
    if (n != 70) return;
    for (Unit* first : {units, squad, pooled, tail}) first[3].hp = -1;
    boss->hp = lone->hp = debt = -1, guid = 1, fuel = mass = 0.5, height = 2.5, high = low - 1;
    phase = {1, 2};""", "struct Unit { long hp = 100, more[7] = {}; }; Unit g_units[8], g_boss;",
                 ["complex", "vector"])


@pytest.fixture(scope="module")
def find_by_pointers(tmp_path_factory):
    shop = Workshop(tmp_path_factory.mktemp("shop"))
    file = shop.play(shop.build(POINTERS), 100)
    return lambda body, code: shop.json("find", file, *shop.check(body), code=code)


ALL_ALIVE = "for _, unit in each(w.{}) do expect(unit.hp >= 0) end"


@pytest.mark.parametrize("name", ["units", "squad", "pooled", "tail"])
def test_a_pointer_into_an_array_is_no_list_of_one(find_by_pointers, name):
    for body in ALL_ALIVE.format(name), f"expect(#w.{name} > 0)":
        assert "does not keep its length" in find_by_pointers(body, COULD_NOT_RUN)["error"]
    assert find_by_pointers(f"expect(w.{name}[3].hp >= 0)", CHECK_FAILED)["step"] == 70


@pytest.mark.parametrize("name", ["boss", "lone"])
def test_a_pointer_with_room_for_one_is(find_by_pointers, name):
    assert find_by_pointers(ALL_ALIVE.format(name), CHECK_FAILED)["step"] == 70


@pytest.mark.parametrize("condition", [
    "w.guid == 0", "w.debt ~= -1", "w.low < w.high", "w.fuel == 0", "w.mass < 0.5", "w.height < 2",
    'w.phase._M_value == "1+0i"'])
def test_rare_numbers_read_as_what_they_are(find_by_pointers, condition):
    assert find_by_pointers(f"expect({condition})", CHECK_FAILED)["step"] == 70


TEXTS = world("""
    std::string name = "hello", *pointer = &name, &reference = name;
    std::reference_wrapper<std::string> wrapper = name;
    std::unique_ptr<std::string> owner = std::make_unique<std::string>(name);
    std::vector<std::string> names{name, name, name};
    std::string &first = names[0], &second = names[1], *row = new std::string[3]{name};
    std::vector<std::reference_wrapper<std::string>> wrappers{names[0], names[1]};
    std::vector<std::string> others = names;
    std::string *chosen = &others[0], *next = &others[1];
    char buffer[8] = "hello", (&letters)[8] = buffer, (*whole)[8] = &buffer;
    char (*one_row)[16] = new char[1][16]();
    struct Tag { char text[16] = "hello"; } *tag = new Tag;
    char (*label)[16] = &tag->text;
    const char *literal = "hello", *&alias = literal;""", """
    if (n == 70) name = *owner = first = second = *row = *chosen = *next = literal = "hi";
    if (n == 70) buffer[2] = tag->text[2] = 0;""",
              headers=["functional", "memory", "string", "vector"])


@pytest.fixture(scope="module")
def find_in_texts(tmp_path_factory):
    shop = Workshop(tmp_path_factory.mktemp("shop"))
    file = shop.play(shop.build(TEXTS), 100)
    return lambda condition, code: shop.json("find", file, *shop.check(f"expect({condition})"),
                                             code=code)


@pytest.mark.parametrize("path", ["pointer", "reference", "wrapper", "owner", "first", "second",
                                  "wrappers[0]", "wrappers[1]", "letters", "alias", "chosen[0]",
                                  "whole", "label"])
def test_a_pointer_to_a_text_has_its_length(find_in_texts, path):
    assert find_in_texts(f"#w.{path} == 5", CHECK_FAILED)["step"] == 70


def test_an_array_of_texts_has_their_count(find_in_texts):
    assert find_in_texts("#w.row == 3 and #w.row[0] == 5", CHECK_FAILED)["step"] == 70


@pytest.mark.parametrize("name", ["chosen", "next", "one_row"])
def test_a_pointer_into_a_list_of_texts_has_neither(find_in_texts, name):
    assert "one text or several" in find_in_texts(f"#w.{name} > 2", COULD_NOT_RUN)["error"]


@pytest.fixture(scope="module")
def find_in_unions(tmp_path_factory):
    shop = Workshop(tmp_path_factory.mktemp("shop"))
    game = world("""
        union { struct { int type, amount, by; } hit;
                struct { int type, by, amount; } heal; } plain{};
        union { Head head; Hit hit; Heal heal; } derived{};
        union { float reals[2]; int wholes[2]; } arrays{};
        union { Heal* heals[1]; Hit* hits[1]; } links{&derived.heal};
        Heal* last = &derived.heal;
        Head* first = &derived.head;""", """
        plain.heal.amount = derived.heal.amount = arrays.wholes[1] = n < 70 ? 5 : -5;""", """
        struct Head { int type; };
        struct Hit : Head { int amount, by; };
        struct Heal : Head { int by, amount; };""")
    file = shop.play(shop.build(game), 100)
    return lambda body: shop.json("find", file, *shop.check(body), code=CHECK_FAILED)


@pytest.mark.parametrize("body", [
    "local u = w.plain expect(u.hit.type == 0 and u.heal.amount >= 0)",
    "local u = w.derived expect(u.head.type == u.hit.type and u.heal.amount >= 0)",
    "local u = w.derived expect(u.hit and ({[u.heal] = 1})[w.last] and w.last.amount >= 0)",
    "local u = w.derived expect(({[u.heal] = 1})[w.first] and u.heal.amount >= 0)",
    "local u = w.links expect(u.hits and u.heals[0].amount >= 0)",
    "local u = w.arrays expect(u.reals[0] == 0 and u.wholes[1] == (step.number > 0 and 5 or 0))"])
def test_a_unions_member_is_not_read_as_one_that_starts_alike(find_in_unions, body):
    assert find_in_unions(body)["step"] == 70


@pytest.fixture(scope="module")
def find_in_script(tmp_path_factory):
    shop = Workshop(tmp_path_factory.mktemp("shop"))
    host = edited(LUA_HOST, "lua_settop(lua, 0);", """
        for (const char* name : {"boss", "hero"})
          lua_pushlightuserdata(lua, new int), lua_setglobal(lua, name);
        lua_newuserdata(lua, 8), lua_setglobal(lua, "orc");
        for (const char* name : {"patrol", "chase"}) lua_newthread(lua), lua_setglobal(lua, name);
        lua_settop(lua, 0);""")
    file = shop.play(shop.build(host, """
        local function aim(at) return function() return at end end
        target, task, dead, squad, plan = boss, patrol, {}, {}, aim(1)
        first_plan, heir = plan, setmetatable({}, {__index = dead})
        function on_step(n)
          if n ~= 70 then return end
          target, task, plan, loot = hero, chase, aim(2), {}
          dead[orc], dead[squad], dead[true], dead[0.5], dead[7] = 1, 1, 1, 1, 1
        end"""), 100)
    return lambda condition: shop.json(
        "find", file, *shop.check(f"local s = w.lua expect({condition})"), code=CHECK_FAILED)


@pytest.mark.parametrize("condition", [
    "s.target == s.boss", "s.task == s.patrol", "s.plan == s.first_plan", "not s.dead[s.orc]",
    "not s.dead[s.squad]", "not s.dead[true]", "not s.dead[0.5]", 'type(s.loot) ~= "table"',
    'type(s.plan) == "function" and s.task == "coroutine" and not s.loot'])
def test_a_scripts_objects_are_told_apart(find_in_script, condition):
    assert find_in_script(condition)["step"] == 70


def test_a_scripts_zero_is_not_false_though_the_check_reads_a_number_of_c(tmp_path):
    shop = Workshop(tmp_path)
    host = edited(LUA_HOST, "lua_State* lua =", "int players = 2; lua_State* lua =")
    file = shop.play(shop.build(host, "function on_step(n) target = n >= 70 and 0 end"), 100)
    check = shop.check("expect(w.players > 0 and rawequal(w.lua.target or false, false))")
    assert shop.json("find", file, *check, code=CHECK_FAILED)["step"] == 70


def test_a_zero_of_c_is_not_let_through_for_a_scripts_false(tmp_path):
    shop = Workshop(tmp_path)
    host = edited(LUA_HOST, "lua_State* lua =", "int alive = 0; lua_State* lua =")
    file = shop.play(shop.build(host, "paused = false function on_step(n) end"), 100)
    check = shop.check("if not w.lua.paused then expect(w.alive ~= false) end")
    assert "only C" in shop.json("find", file, *check, code=COULD_NOT_RUN)["error"]


def test_nor_is_one_that_is_calculated_from_a_number_of_c(tmp_path):
    shop = Workshop(tmp_path)
    host = edited(LUA_HOST, "lua_State* lua =", "int flags = 2; lua_State* lua =")
    file = shop.play(shop.build(host, "paused = false function on_step(n) end"), 100)
    check = shop.check("if not w.lua.paused then expect(w.flags & 4 ~= false) end")
    assert "only C" in shop.json("find", file, *check, code=COULD_NOT_RUN)["error"]


def test_a_scripts_false_is_not_zero_though_a_number_of_c_is_read_after_it(tmp_path):
    shop = Workshop(tmp_path)
    host = edited(LUA_HOST, "lua_State* lua =", "int players = 2; lua_State* lua =")
    file = shop.play(shop.build(host, "target = false function on_step(n) end"), 20)
    check = shop.check("local target = w.lua.target expect(w.players > 0 and target ~= 0)")
    assert "use rawequal" in shop.json("find", file, *check, code=COULD_NOT_RUN)["error"]
    check = shop.check("local to = w.lua.target expect(w.players > 0 and not rawequal(to, 0))")
    shop.tickrec("find", file, *check)


@pytest.mark.parametrize("key", ["7", "true", "s.squad"])
def test_a_scripts_table_inherits_every_sort_of_key(find_in_script, key):
    assert find_in_script(f"not s.heir[{key}]")["step"] == 70


@pytest.fixture(scope="module")
def find_in_timers(tmp_path_factory):
    shop = Workshop(tmp_path_factory.mktemp("shop"))
    game = world("""
        std::chrono::seconds now{1};
        std::map<std::chrono::seconds, int> due{{now, 5}, {now * 7, 5}}, soon{{now, 5}};
        std::set<int> banned{-4, 2, 40};
        int hp[2] = {1, 1};
        uint8_t mask = 200;
        std::variant<int, Enemy*> target = new Enemy;""", "if (n == 70) hp[1] = 0, target = 0;",
                 "struct Enemy { int hp = 1; };", ["chrono", "map", "set", "variant"])
    file = shop.play(shop.build(game), 100)
    return lambda body, code: shop.json("find", file, *shop.check(body), code=code)


@pytest.mark.parametrize("body, words", [("expect(w.due[w.now] == nil)", "map:get(key)"),
                                         ("expect(w.due[w.now + 6] == nil)", "map:get(key)"),
                                         ("expect(w.soon[w.now + 0] == nil)", "map:get(key)"),
                                         ("expect(not w.banned[40])", "map:get(key)"),
                                         ("expect(not w.banned[-4])", "map:get(key)"),
                                         (r'expect(w.mask ~= "\200")', "string.byte")])
def test_a_key_or_a_letter_of_another_type_is_no_pass(find_in_timers, body, words):
    assert words in find_in_timers(body, COULD_NOT_RUN)["error"]


@pytest.mark.parametrize("body", ["expect(w.due[w.now - 1] ~= nil)", "expect(w.banned[1])"])
def test_a_key_below_a_maps_size_is_no_pass(find_in_timers, body):
    assert "error" in find_in_timers(body, None)


@pytest.mark.parametrize("body", ["local t = {[w.now] = 1} expect(w.hp[t[w.now]] == 1)",
                                  "expect(not w.banned:at(41) and w.banned:at(w.hp[1]) == 2)",
                                  "expect(not w.soon:at(1) and w.hp[1] == 1)",
                                  "expect(w.due:at(0).first - w.now < w.hp[1])",
                                  "expect(w.target ~= 0)"])
def test_a_count_is_an_index_and_a_variants_pointer_is_no_number(find_in_timers, body):
    assert find_in_timers(body, CHECK_FAILED)["step"] == 70


@pytest.fixture(scope="module")
def find_by_ids(tmp_path_factory):
    shop = Workshop(tmp_path_factory.mktemp("shop"))
    game = world("""
        std::map<int, int> scores{{1, 10}, {2, 20}, {3, 30}}, seats{{0, 10}, {1, 20}, {2, 30}};
        std::unordered_set<uint64_t> banned{7, 9};
        std::map<std::string, int> names{{"ana", 1}, {"bo", 2}};
        struct { int first = 0, id = 1, last = 3, stranger = 50; } hits[1];
        bool is_on = false;""", "if (n == 70) is_on = true;",
                 headers=["map", "string", "unordered_set"])
    file = shop.play(shop.build(game), 100)
    return lambda condition, code: shop.json(
        "find", file, *shop.check(f"local hit = w.hits[0] expect({condition} and not w.is_on)"),
        code=code)


@pytest.mark.parametrize("condition", [
    "w.scores[hit.id].second > 0", "w.scores[hit.last] == nil", "w.banned[ w.hits[1 - 1].id ]"])
def test_an_id_is_not_taken_for_a_position(find_by_ids, condition):
    assert "map:get(key)" in find_by_ids(condition, COULD_NOT_RUN)["error"]


@pytest.mark.parametrize("condition", [
    "w.seats:at(hit.id).second == 20", "not w.seats:at(hit.last)", "not w.scores:at(hit.stranger)",
    "w.scores:at(hit.id).first == 2", "w.scores:at(#w.scores - hit.id).first == 3",
    "w.scores:at(1.0).first == 2", "w.names:at(hit.id).second == 2"])
def test_a_position_in_a_map_is_still_one(find_by_ids, condition):
    assert find_by_ids(condition, CHECK_FAILED)["step"] == 70


@pytest.mark.parametrize("found", [
    "local t = {[w.now] = true} found = rawget(t, w.now)",
    "local t = {} rawset(t, w.now, true) found = t[w.now]",
    "found = rawget(step, 'messages')",
    "for key in next, step do found = found or key == 'messages' end"])
def test_raw_access_finds_what_brackets_do(find_in_timers, found):
    body = f"local found {found} expect(not found or w.hp[1] == 1)"
    assert find_in_timers(body, CHECK_FAILED)["step"] == 70


@pytest.fixture(scope="module")
def find_by_keys(tmp_path_factory):
    shop = Workshop(tmp_path_factory.mktemp("shop"))
    game = world("""
        enum Anim { Idle, Run, Flee = Run, count } anim = Idle;
        char grade = 'b';
        uint8_t tile = 'm';
        bool is_on = false;""", "if (n == 70) anim = Run, grade = 'a', tile = 'n', is_on = true;")
    file = shop.play(shop.build(game), 100)
    return lambda body, code: shop.json("find", file, *shop.check(body), code=code)


@pytest.mark.parametrize("body, words", [
    ("expect(not ({[1] = true, default = false})[w.anim])", "no key 'Run', but has 1"),
    ("expect(not ({Flee = true})[w.anim])", "first name"),
    ("local seen = {[w.anim] = true} expect(not seen[1])", "no key 1, but has 'Run'"),
    ("expect(not ({a = true})[w.grade])", "string.byte"),
    ("local seen = {} seen[w.grade] = true expect(not seen.a)", "string.byte"),
    ("expect(not ({n = true})[w.tile])", "string.byte"),
    ("expect(not ({[1] = true})[w.is_on])", "true or false"),
    ("local function has(set) return set[w.anim] end expect(not has{true})", "first name")])
def test_an_enum_or_a_char_is_not_missed_as_a_key(find_by_keys, body, words):
    error = find_by_keys(body, COULD_NOT_RUN)["error"]
    assert words in error and "step 70" in error


@pytest.mark.parametrize("body", [
    "expect(not ({Run = true})[w.anim])", "expect(not ({a = true})[string.char(w.grade)])",
    "expect(not rawget({[1] = true}, w.anim) and w.anim == 'Idle')",
    "local counts = {n = 0} expect(not rawget(counts, w.tile) and not w.is_on)",
    "local listed = {'Idle', Idle = true} expect(listed[w.anim])",
    "local list = {5, 6} expect(w.anim == 'Idle' or list.count)",
    "local ids = {n = 1, [109] = true} expect(ids[w.tile])",
    "local ids = {[0] = 1, [7] = 1} expect(not ids[w.is_on and 7])",
    "local set = {[w.anim] = true} for _ in each(set) do end expect(set.Idle)"])
def test_a_key_that_the_game_would_miss_too_is_no_error(find_by_keys, body):
    assert find_by_keys(body, CHECK_FAILED)["step"] == 70


@pytest.mark.parametrize("lua", [
    "local t = {ok = getmetatable({}) == nil and getmetatable('') ~= nil}",
    "local t = {}\n(t).ok = true", "local function f(x) return x end local t = f{ok = true}",
    "local o = {f = function(_, x) return x end} local t = o:f --[[ ) ]] {ok = #{1, {}} == 2}",
    "local function f() return f end f{}{} f'x'{} f[[x]]{} f(){} ;({f})[1]{} local t = {ok = '{'}",
    "local t = not{} or{} and{ok = true} for _ in next,{} do end if{}then elseif -- f\n{}then end",
    "local t = (function(...) while not{} do end repeat until{} return{ok = ...} end)(true)"])
def test_a_table_may_stand_wherever_lua_allows(find_by_keys, lua):
    assert find_by_keys(f"{lua} expect(t.ok and not w.is_on)", CHECK_FAILED)["step"] == 70


@pytest.mark.parametrize("body", [
    "local expect, hp = expect, w.hp local _ENV = {} expect(hp[1] > 0)",
    "local _ENV = {expect = expect} expect(w.hp[1] == 1 and w.hp[0] ~= 0xffffffffffffffff)",
    "local x = w.hp[1] expect(rawequal(x, true) or x == 1)"])
def test_plain_lua_is_no_error(find_in_timers, body):
    assert find_in_timers(body, CHECK_FAILED)["step"] == 70
