"""Enums, maps and wide texts keep their types in a check."""
import pytest

from harness import CHECK_FAILED, COULD_NOT_RUN
from workshop import LUA_HOST, Workshop, edited, world

GAME = world("""
    ai::Phase phase = ai::Phase::WarmUp, *aim = &phase;
    Anim anim = Anim::WarmUp;
    Flags flags = kLit;
    enum { kOff, kOn } lamp = kOff;
    int counts[3] = {1, 0, 0}, id = 1, &chosen = id;
    Unit units[2], *leader = units;
    std::map<int, int> scores{{1, 10}, {2, 20}}, *board = &scores;
    std::unordered_map<std::string, Unit> by_name{{"ana", {}}, {"get", {}}, {"bo", {}}};
    std::map<ai::Phase, int> lengths{{ai::Phase::WarmUp, 5}, {ai::Phase::End, 1}};
    std::set<uint64_t> banned{3, ~0ULL};
    std::map<Unit*, Unit*> targets{{units, nullptr}};
    std::map<std::chrono::seconds, int> due{{std::chrono::seconds(2), 5}};
    std::chrono::milliseconds now{2000};
    std::multimap<int, int> hits{{1, 5}, {1, 6}};
    std::set<std::pair<int, int>> cells{{1, 2}};
    const wchar_t* state = L"alive";
    const char16_t* title = u"Zo\\u00eb \\U0001F600";
    char32_t name[8] = U"ana", twin[8] = U"ana";
    std::wstring wanted = L"alive";""", """
    if (n != 70) return;
    phase = ai::Phase::Match, flags = Flags(kLit | kWet), lamp = kOn, id = 2, ++leader, now *= 2;
    by_name.erase("ana"), banned.erase(~0ULL), hits.clear(), lengths[ai::Phase::End] = 2;
    state = L"dead", title = u"", name[1] = 0;""", """
    namespace ai { enum class Phase { WarmUp, Match, End }; }
    enum class Anim { WarmUp };
    enum Flags { kLit = 1, kWet = 2 };
    struct Unit { int hp = 9; };""", ["chrono", "map", "set", "string", "unordered_map"])


@pytest.fixture(scope="module", params=["g++", "clang++-19"])
def find(tmp_path_factory, request):
    shop = Workshop(tmp_path_factory.mktemp("shop"))
    file = shop.play(shop.build(GAME, compiler=request.param), 100)
    return lambda body, code: shop.json("find", file, *shop.check(body), code=code)


@pytest.mark.parametrize("condition", [
    'w.phase < "Match"', 'w.phase == "ai::Phase::WarmUp"', 'w.phase <= w.aim and w.aim ~= "Match"',
    "w.phase.value == 0", 'w.aim.name:lower() == "warmup"', 'w.phase .. "!" == "WarmUp!"',
    '("%s"):format(w.phase) == "WarmUp"', "w.counts[w.phase] == 1", "w.phase.name == w.anim.name",
    "w.flags & 2 == 0", "w.flags ~= 3", 'type(w.flags) == "string"', 'w.lamp == "kOff"',
    "w.scores:get(w.id) == 10", "w.board:get(w.chosen) == 10", "not w.scores:has(w.id - 1)",
    'w.by_name:get("ana") and w.by_name:get("get").hp == 9', "w.lengths:get(w.phase) == 5",
    'w.lengths:get("End") == 1', "w.banned:has(0xffffffffffffffff)", "w.targets:has(w.leader)",
    "w.due:get(w.now) == 5", "w.hits:has(1)", "w.banned:get(3) == 3 and w.banned:at(1)",
    'w.state == "alive"', "w.state == w.wanted", '"b" > w.state', 'w.name == "ana"',
    r'w.title == "Zo\u{eb} \u{1F600}"', "#w.name.text == 3", "w.name[1] == 110 and #w.name == 8"])
def test_a_value_means_what_it_does_in_the_game(find, condition):
    assert find(f"expect({condition})", CHECK_FAILED)["step"] == 70


def test_an_enum_may_be_kept_for_a_later_step(find):
    body = "expect(w.phase <= (last or w.phase)) last = w.phase"
    assert find(body, CHECK_FAILED)["step"] == 70


@pytest.mark.parametrize("condition, spelling", [
    ("w.phase == w.anim", ".name"), ("w.phase < w.anim", ".value"), ("w.lamp == true", "rawequal"),
    ('w.phase < "Zed"', ".name"), ("w.phase:lower()", ".name"), ("#w.phase", ".name"),
    ("string.lower(w.phase)", ".name"), ("table.concat({w.phase})", ".name"),
    ("math.sqrt(w.flags)", ".value"), ("w.scores[1]", "map:at(position)"),
    ("w.by_name.ana", "map:get(key)"), ("table.unpack(w.scores)", "map:at(position)"),
    ("w.scores.get(1)", "with a colon"), ('w.scores:get("1")', "a number is compared with a text"),
    ('w.lengths:get("Ned")', "not a name of"), ("w.hits:get(1)", "`each`"),
    ("w.cells:has(1)", "`each`"), ("w.name == w.twin", ".text"),
    ("w.by_name.get == 4", "a function is compared")])
def test_what_makes_no_sense_is_an_error_that_says_what_to_write(find, condition, spelling):
    error = find(f"expect({condition})", COULD_NOT_RUN)["error"]
    assert spelling in error and "check.lua:3" in error


def test_an_enum_is_not_missed_in_a_scripts_table_of_numbers(tmp_path):
    shop = Workshop(tmp_path)
    host = edited(LUA_HOST, "lua_State* lua =", "enum { Idle, Run } anim = Run; lua_State* lua =")
    file = shop.play(shop.build(host, "speeds = {5} function on_step(n) end"), 20)
    check = shop.check("expect(not w.lua.speeds[w.anim])")
    assert ".value" in shop.json("find", file, *check, code=COULD_NOT_RUN)["error"]
    check = shop.check("expect(w.lua.speeds[w.anim.value] and not w.lua.speeds[w.anim.name])")
    shop.tickrec("find", file, *check)


def test_a_check_may_be_saved_with_a_byte_order_mark(tmp_path):
    shop = Workshop(tmp_path)
    file = shop.play(shop.build(world("int hp = 1;", "")), 20)
    shop.tickrec("find", file, *shop.check("expect(w.hp == 1)\r", before="\ufeff-- Health.\r"))
