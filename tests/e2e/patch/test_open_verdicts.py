"""Known issues of patches and proofs. Each test asserts the right answer in its last line."""
import pytest

from test_raw_storage import verdict_without_a_field
from workshop import LUA_HOST, Workshop, edited, world

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def test_what_a_unions_other_member_left_behind_is_no_difference(shop):
    game = world("int kind = 0; union { int key; int place[2]; } event{};", """
        if (n == 70) kind = 1, event.place[0] = event.place[1] = 7;
        if (n == 80) kind = 2, event.key = 5;""")
    assert shop.try_patch(game, "kind = 2,", "kind = 2, event = {},")["verdict"] != "differs"


def test_nor_is_a_struct_that_is_kept_in_an_array_of_numbers(shop):
    assert verdict_without_a_field(shop, "uint64_t kept[8] = {};", """
        Shot shot;
        std::memcpy(&shot, &kept[0], sizeof shot);
        shot.damage++;
        std::memcpy(&kept[0], &shot, sizeof shot);""") != "differs"


def test_nor_is_a_field_that_gets_another_type_of_the_same_shape(shop):
    game = world("Degrees turn{180};", "if (n == 80) turn.value /= 2;",
                 "struct Degrees { float value; };")
    report = shop.try_patch(game, "Degrees", "Radians", "180", "3.14159f")
    assert report["verdict"] != "differs"


def test_a_patch_that_acts_on_a_rare_reading_is_not_equivalent(shop):
    game = world("int hp = 100;", "/* roll */ ++hp;")
    report = shop.try_patch(game, "/* roll */",
                            "if (n == 80 && __builtin_ia32_rdtsc() % 1000000007 == 5) hp = 0;")
    assert report["verdict"] not in ("identical", "equivalent")


def test_nor_is_one_whose_new_capacity_matters_after_the_window(shop):
    game = world("std::vector<int> slots; bool is_roomy = false;", """
        if (n == 80) slots.reserve(4);
        if (n == 500) is_roomy = slots.capacity() > 8;""", headers=["vector"])
    report = shop.try_patch(game, "reserve(4)", "reserve(64)")
    assert report["verdict"] not in ("identical", "equivalent")


def test_with_the_start_gone_a_change_before_the_window_is_not_passed(shop):
    game = world("int hp = 0;", "if (n == 200) hp = 500;")
    original, patch = shop.build_all(game, edited(game, "500", "900"))
    file = shop.play_without_start(original, 3000, lead=50)
    assert shop.tickrec("rerun", file, "--build", patch, code=None).returncode != 0


def test_nor_is_a_patch_that_relies_on_its_own_past_said_to_crash(shop):
    game = world("int* weapon = nullptr; int blows = 0;", """
        if (n == 100) { /* spawn */ }
        if (n == 2990 && weapon) blows += *weapon;""")
    original, patch = shop.build_all(
        game, edited(game, "/* spawn */", "weapon = new int(1);", " && weapon", ""))
    file = shop.play_without_start(original, 3000, lead=50)
    assert shop.json("rerun", file, "--build", patch, code=None)["verdict"] != "crashed"


def test_blame_names_the_line_of_an_optimised_store(shop):
    game = world("std::variant<int, float> held; int a = 0, b = 0;", """
        held = int(n);  // here
        a = n * 3, b = n * 5;""", headers=["variant"])
    file = shop.play(shop.build(game, options=["-O2"]), 100)
    line = game[:game.index("// here")].count("\n") + 1
    assert f"game.cpp:{line}," in shop.tickrec("blame", file, "held").stdout


def test_a_dead_word_of_luas_does_not_hide_a_block_that_only_a_scrambled_pointer_leads_to(shop):
    host = edited(LUA_HOST, "lua_State* lua =",
                  "uintptr_t hidden = ~(uintptr_t) new long[9](); lua_State* lua =",
                  "check(lua_pcall(lua, 1, 0, 0));", """check(lua_pcall(lua, 1, 0, 0));
        lua_settop(lua, 9), lua_pushlightuserdata(lua, (void*)~hidden), lua_settop(lua, 0);
        if (n == 5) *(long*)~hidden = 3;""")
    game, patch = (shop.build(edited(host, "= 3;", f"= {value};"), "function on_step() end")
                   for value in (3, 7))
    report = shop.json("rerun", shop.play(game, 20), "--build", patch, code=None)
    assert report["verdict"] != "equivalent"
