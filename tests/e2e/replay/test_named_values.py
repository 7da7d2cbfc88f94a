"""A path or a check reads the value that is meant, or says that it cannot."""
import pytest

from harness import CHECK_FAILED
from workshop import Workshop, world

GAME = world("Door door; std::unique_ptr<int[]> health = std::make_unique<int[]>(10);", """
    for (int i = 0; i < 10; ++i) health[i] = 100;
    door.timer = n < 70 ? 5 : -1;
    timer = 3;
    lift(n);""", """
    struct Entity { int timer = 1; };
    struct Door : Entity { int timer = 5; };
    static volatile int timer;
    void lift(int n);""", ["memory"])


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def file(shop):
    lift = shop.new_folder() / "lift.cpp"
    lift.write_text("static volatile int timer; void lift(int n) { timer = n; }")
    return shop.play(shop.build(GAME, options=[lift]), 100)


def value(shop, file, path):
    return shop.json("inspect", file, path, "--step", 80)["value"]


def test_a_classs_own_member_hides_its_bases(shop, file):
    assert value(shop, file, "door") == {"Entity::timer": 1, "timer": -1}
    check = shop.check("expect(w.door.timer >= 0)")
    assert shop.json("find", file, *check, code=CHECK_FAILED)["step"] == 70


def test_a_patch_that_hides_a_member_leaves_it_its_value(shop):
    game = world("Door door;", "if (n == 35) door.Entity::timer = 9;",
                 "struct Entity { int timer = 1; }; struct Door : Entity { int open = 0; };")
    report = shop.try_patch(game, "int open = 0;", "int open = 0, timer = 5;")
    assert report["verdict"] == "equivalent", report


def test_statics_of_one_name_go_by_their_files(shop, file):
    assert (value(shop, file, "game::timer"), value(shop, file, "lift::timer")) == (3, 80)
    refused = shop.tickrec("inspect", file, "timer", code=2)
    assert "game::timer" in refused.stderr and "lift::timer" in refused.stderr


def test_an_array_has_no_elements_that_only_its_block_has(shop, file):
    assert value(shop, file, "health") == [100] * 10 + ["... up to 2 more, all zeros"]
    check = shop.check("""if step.number == 0 then return end
                          for _, hp in each(w.health) do expect(hp > 0) end""")
    refused = shop.tickrec("find", file, *check, code=2)
    assert "10 to 12 elements" in refused.stdout + refused.stderr


@pytest.fixture(scope="module")
def wrapped(shop):
    return shop.play(shop.build(world("""
        std::atomic<bool> alive = true;
        std::atomic<int> left = 3;
        std::chrono::milliseconds cooldown{500}, none{0};
        Item held = kRifle;
        lua_State* lua = luaL_newstate();
        Boss boss;
        Part* parts = new Part[20];
        std::shared_ptr<int[]> shared{new int[20]()};
        int* few = new int[3]();""", """
        if (n == 1) {
          luaL_requiref(lua, "_G", luaopen_base, 1);
          for (const char* name : {"ana", "bo"}) lua_newuserdata(lua, 8), lua_setglobal(lua, name);
          luaL_dostring(lua, "owner = ana enemy = {}");
        }
        if (n != 70) return;
        alive = false, left = 0, cooldown = {}, held = kPistol;
        boss.hp = parts[3].wear = shared[3] = few[2] = 1;
        luaL_dostring(lua, "owner = bo setmetatable(enemy, {__index = {immune = true}})");""", """
        enum Item { kNone, kFirstWeapon, kPistol = kFirstWeapon, kRifle };
        struct Unit { int hp = 0; };
        struct Boss : virtual Unit {};
        struct Part { int wear = 0; ~Part() { wear = 0; } };""",
                                      ["atomic", "chrono", "memory", "lua5.4/lua.hpp"]),
                                script=""), 100)


@pytest.mark.parametrize("condition", [
    "w.alive", "w.left ~= 0", "w.cooldown ~= 0", "w.cooldown ~= w.none", "w.cooldown > 0",
    "w.cooldown.__r ~= 0", 'w.held ~= "kPistol"', 'w.held ~= "kFirstWeapon"',
    "w.lua.owner == w.lua.ana", "not w.lua.enemy.immune"])
def test_a_check_reads_a_value_as_the_game_does(shop, wrapped, condition):
    check = shop.check(f"if step.number > 0 then expect({condition}) end")
    assert shop.json("find", wrapped, *check, code=CHECK_FAILED)["step"] == 70


@pytest.mark.parametrize("path", ["boss", "parts", "shared", "few"])
def test_inspect_shows_all_of_a_value(shop, wrapped, path):
    before, after = (shop.json("inspect", wrapped, path, "--step", step) for step in (69, 70))
    assert before["value"] != after["value"]
