"""No field, comparison or key of a check is nil or false only because Lua has no such thing."""
import pytest

from harness import CHECK_FAILED, COULD_NOT_RUN, OK
from workshop import LUA_HOST, Workshop, edited, world

GAME = world("""
    Door* door = (Door*)new int[4]{};
    void *blob = door, **link = &blob, *handle = &hp;
    Goal goal = Goal::Idle, &aim = goal;
    bool is_dead = false;
    int is_lost = 0, hp = 1, best = 1, &health = hp, &record = best, *held = &hp, *other = &best;
    uint64_t id = 1, &owner = id;
    char grade = 'a';
    Unit unit, *target = &unit;
    std::variant<int, Unit> slot = 5;
    std::string name = "ana", scoped = "Goal::Idle", plain = "Idle";
    char* buffer = new char[8]{'a'};
    char word[8] = "hi";
    void *raw = buffer, *text = word;
    std::atomic<std::shared_ptr<Unit>> boss;
    std::shared_ptr<Unit> pet = std::make_shared<Unit>();
    std::atomic<std::weak_ptr<Unit>> seen{pet};
    std::atomic<std::shared_ptr<Door>> unused;
    std::unique_ptr<Unit, void (*)(Unit*)> loot{nullptr, [](Unit* it) { delete it; }};
    std::exception_ptr error;
    std::any extra;
    std::move_only_function<void()> task;
    std::coroutine_handle<> waiting;
    std::filesystem::path level = "a/a", goal_level = "a/b";
    std::chrono::seconds stunned{0};
    std::chrono::milliseconds fuse{0};""", """
    if (n != 70) return;
    goal = Goal::Chase, is_dead = is_lost = 1, hp = 2, id = ~0ULL, grade = 'b', slot = Unit();
    boss = std::make_shared<Unit>(), pet = nullptr, loot.reset(new Unit), extra = 1;
    task = [] {}, waiting = waiting.from_address(blob);
    error = std::make_exception_ptr(1), level = goal_level, stunned = std::chrono::seconds(2);""",
             "struct Door; struct Unit { int hp = 9; }; enum class Goal { Idle, Chase };",
             ["any", "atomic", "chrono", "coroutine", "exception", "filesystem", "functional",
              "memory", "string", "variant"])


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module", params=["g++", "clang++-19"])
def find(shop, request):
    file = shop.play(shop.build(GAME, compiler=request.param, options=["-std=c++2b"]), 100)
    return lambda condition, code: shop.json("find", file, *shop.check(f"expect({condition})"),
                                             code=code)


@pytest.mark.parametrize("condition", [
    'w.goal.name ~= "Chase2" and tostring(w.goal) ~= "Chased" and w.aim.name ~= "Phase"',
    'w.goal.name == "IDLE" or w.goal == "Idle" or w.goal.name == "CHASE" or w.goal == "Chase"',
    'w.goal and w.plain ~= "idle"', 'not rawequal(w.goal, "chase")'])
def test_a_text_that_an_enum_lacks_may_be_meant(find, condition):
    assert find(f"({condition}) and w.hp == 1", CHECK_FAILED)["step"] == 70


@pytest.mark.parametrize("condition", [
    'w.goal >= w.goal and w.name < "bo" and "10" < "9" and 1.5 > 1', "1 << 2 > 8 >> 2",
    'w.goal and w.plain > "Chase"',
    "w.hp * w.hp < w.hp + w.hp and -w.hp < w.hp and #w.name > w.hp",
    'w.goal and "Idle" > ("Chased"):sub(1, 5)',
    "1 | 2 < 4 | 1 and w.id >= 1 and 1 <= w.owner", "0xffffffffffffffff | 1 > w.hp and -w.hp < 0",
    "1 < (2 > 1 and 3 or 0) == (2 >= 2)", "true == (1 < 2) and w.health <= w.hp",
    "(function() local a <const>, b < close > = 1 return a<2 end)()",
    "(function() local const = 2 return 1 < const and 3 > const end)()"])
def test_other_values_keep_their_order(find, condition):
    assert find(f"({condition}) and w.hp == 1", CHECK_FAILED)["step"] == 70


def test_an_order_that_lua_refuses_names_its_line(find):
    assert "check.lua:3: attempt to compare nil" in find("nil < w.hp", COULD_NOT_RUN)["error"]


@pytest.mark.parametrize("condition, words", [
    ("w.door.angle ~= 90", "is not known"), ("w.door.len ~= 90", "is not known"),
    ("not w.blob.angle", "is not known"), ("not w.link.angle", "is not known"),
    ("not w.name.size", "no field 'size'"), ("not w.goal.rank", "no field 'rank'"),
    ('not w["unit.hp"]', "is a path")])
def test_a_field_that_cannot_be_read_is_not_nil(find, condition, words):
    assert words in find(condition, COULD_NOT_RUN)["error"]


@pytest.mark.parametrize("condition, words", [
    ("w.raw ~= w.buffer", "another such"), ("w.text ~= w.word", "another such"),
    ('w.goal ~= "Chsae"', "Chsae"), ('"chase" ~= w.aim', "which has Idle, Chase"),
    ("w.goal ~= 'Chse'", "not a name of Goal"), ('w.goal ~= "kChase"', "not a name of Goal"),
    ('w.goal ~= "Hunt"', "write .name"), ('w.goal ~= "Anim::Idle"', "not a name of Goal"),
    ("w.name ~= 1", "rawequal"), ("w.unit ~= false", "rawequal"), ("w.is_dead ~= 2", "rawequal"),
    ("w.is_dead ~= 1", "only C"), ("w.is_lost ~= true", "only C"),
    ('w.grade ~= "b"', "string.byte"), ("w.unit ~= 9", "no number or text"),
    ('"&unit" ~= w.target', "no number or text"), ("w.held ~= w.handle", "another such"),
    ("not ({[2] = 1})[w.stunned] and w.fuse == 0", "more than one unit")])
def test_a_comparison_that_cannot_be_made_is_an_error(find, condition, words):
    assert words in find(condition, COULD_NOT_RUN)["error"]


@pytest.mark.parametrize("condition", [
    "w.goal ~= 1", "1 ~= w.aim", 'w.goal ~= "Goal::Chase"', 'w.goal <= "Idle"', '"Chase" > w.aim',
    'w.plain and w.goal <= "Idle"', 'math.max(w.goal, "Idle") == "Idle"',
    'w.scoped and w.goal == "Goal::Idle"'])
def test_an_enum_compares_as_it_does_in_the_game(find, condition):
    assert find(condition, CHECK_FAILED)["step"] == 70


@pytest.mark.parametrize("condition", [
    "w.boss == nil", "not w.boss or w.boss.hp ~= 9", "w.seen ~= nil", "not w.unused and not w.loot",
    "not w.loot or w.loot.hp ~= 9", "w.error == nil", "not w.extra", 'w.level ~= "a/b"',
    "w.task == nil", "w.waiting == nil", "w.held and w.health == w.record",
    "w.held and not ({[2] = 1})[w.health]",
    "w.level ~= w.goal_level", "w.health == w.record", "w.owner ~= 0xffffffffffffffff",
    "0xffffffffffffffff ~= w.owner", "not ({[2] = 1})[w.stunned]", "not ({Chase = 1})[w.aim]",
    'not ({[ [[a/b]] ] = "]"})[w.level]', "not ({[w.health] = 1})[2]"])
def test_a_wrapped_value_compares_as_what_it_holds(find, condition):
    assert find(condition, CHECK_FAILED)["step"] == 70


@pytest.mark.parametrize("condition", [
    "w.door and w.door == w.blob and w.name:upper() == 'ANA' and not string.absent",
    "w.goal ~= 7 and w.slot ~= 6 and not rawequal(w.name, 1) and not rawequal(w.unit, false)",
    'w.goal.name ~= "none" and w.name ~= "Player::ana"',
    "w.goal and w.scoped ~= w.plain and w.buffer == 'a' and w.raw ~= w.blob",
    "w.link == w.blob and w.link ~= w.handle",
    "w.held ~= w.other and not ({[w.held] = 1})[w.other]"])
def test_what_is_unequal_in_any_reading_is_no_error(find, condition):
    find(condition, OK)


def test_a_scripts_values_keep_the_scripts_meaning(shop):
    host = edited(LUA_HOST, "lua_settop(lua, 0);",
                  'lua_newuserdata(lua, 8), lua_setglobal(lua, "orc"), lua_settop(lua, 0);')
    file = shop.play(shop.build(host, """
        name, slot, squad, key = "ana", 0, {}, 97
        function on_step(n) end"""), 20)
    shop.tickrec("find", file, *shop.check("""local s = w.lua
        expect(not rawequal(s.slot, false) and s.squad ~= 0 and s.orc ~= 0)"""))
    for condition, spelling in [("not s.name.hp", "type()"), ("s.slot ~= false", "rawequal"),
                                ('s.key ~= "a"', "rawequal")]:
        check = shop.check(f"local s = w.lua expect({condition})")
        assert spelling in shop.json("find", file, *check, code=COULD_NOT_RUN)["error"]
    found = shop.json("find", file, *shop.check("expect(not w.lua.orc.hp)"), code=COULD_NOT_RUN)
    assert "no field 'hp'" in found["error"]


def test_a_check_pays_only_for_messages_that_it_reads(shop):
    game = world("int hp = 1;", """
        for (int i = 0; i < (n == 10 ? 3000000 : n); ++i) tickrec::send_message(1, "a");
        if (n == 15) hp = 0;""")
    check = shop.check("""
        if step.number == 5 then
          local fields = 0
          for _ in pairs(step) do fields = fields + 1 end
          expect(fields == 3 and #step.messages == 5 and #last.messages == 4)
          expect(rawget(last, "absent") == nil)
        end
        last = step
        expect(w.hp > 0)""")
    assert shop.json("find", shop.play(shop.build(game), 20), *check,
                     code=CHECK_FAILED)["step"] == 15


@pytest.mark.parametrize("old, new, path", [
    ("int hp = 9, ammo = 3;", "int ammo = 3, hp = 9;", None), ("hp -= 1", "hp -= 2", "hp")])
def test_an_atomic_pointer_is_compared_as_a_plain_one(shop, old, new, path):
    report = shop.try_patch(world(
        "std::atomic<std::shared_ptr<Unit>> boss{std::make_shared<Unit>()};",
        "if (n == 80) boss.load()->hp -= 1;", "struct Unit { int hp = 9, ammo = 3; };",
        ["atomic", "memory"]), old, new)
    assert report["verdict"] == ("differs" if path else "equivalent"), report
    assert not path or report["first_difference"]["fields"][0]["path"].endswith(path)
