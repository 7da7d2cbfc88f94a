"""Containers and arrays of another shape, in a mark whose start is gone."""
import pytest

from harness import INCONCLUSIVE
from workshop import LUA_HOST, Workshop, edited, world

HEADERS = ["array", "bitset", "deque", "list", "map", "memory", "optional", "queue", "string",
           "tuple", "unordered_map", "variant", "vector"]
STUCK, WIND = "wind += 1; stuck = n >= 2995;", ("wind += 1", "wind += 2")
WEAPONS = "enum Weapon { kRifle, kBow, kAxe, kWeapons }; Weapon g_held = kRifle;"
INSERTED, SWAPPED = ("kRifle, kBow", "kRifle, kPistol, kBow"), ("kBow, kAxe", "kAxe, kBow")


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def rebase(shop, old, new, code=0):
    return shop.json("rebase", shop.play_without_start(old, 3000, lead=50), "--build", new,
                     "-o", shop.folder / "moved.tickrec", *shop.check("expect(w.stuck == false)"),
                     code=code)


def seen_after_rebase(shop, old, new, path):
    """A value in the rebased mark, and in the new build's own recording."""
    return [shop.json("inspect", file, path, "--step", 2990)["value"]
            for file in (rebase(shop, old, new)["file"], shop.play(new, 3000, lead=50))]


def builds(shop, before, members, early, seen, edits):
    """`early` runs in step 10, and the game works `seen` out within the window."""
    source = world(members + "long seen = -1; int wind = 0; bool stuck = false;",
                   f"if (n == 10) {{ {early} }} if (n == 2980) seen = {seen};" + STUCK, before,
                   HEADERS)
    return shop.build_all(source, edited(source, *WIND, *edits))


def armed(part=""):
    return f"ammo[kRifle]{part} = 5, ammo[kBow]{part} = 8, ammo[kAxe]{part} = 1;"


def ammo(part=""):
    return f"ammo[kRifle]{part} * 100 + ammo[kBow]{part} * 10 + ammo[kAxe]{part}"


CASES = {
    "longer_vector": (WEAPONS, "std::vector<int> ammo = std::vector<int>(kWeapons, 7);", armed(),
                      ammo() + " + 1000 * ammo[1] + 10000 * ammo.size()", INSERTED),
    "vector_of_structs": (WEAPONS + "struct Gun { int shots = 0; };",
                          "std::vector<Gun> ammo = std::vector<Gun>(kWeapons);", armed(".shots"),
                          ammo(".shots"), SWAPPED),
    "array_with_room": (WEAPONS, "int ammo[8]{};", armed(), ammo() + " + 1000 * ammo[1]", INSERTED),
    "array_in_optional": (WEAPONS, "std::optional<std::array<int, kWeapons>> bag;",
                          "auto& ammo = bag.emplace();" + armed(), "(*bag)[kBow]", SWAPPED),
    "longer_array_in_optional": (WEAPONS, "std::optional<std::array<int, kWeapons>> bag;",
                                 "auto& ammo = bag.emplace();" + armed(), "(*bag)[kBow]", INSERTED),
    "array_in_variant": (WEAPONS + "struct Bag { int ammo[kWeapons]{}; };",
                         "std::variant<int, Bag> bag;",
                         "auto& ammo = bag.emplace<Bag>().ammo;" + armed(),
                         "std::get<Bag>(bag).ammo[kBow]", SWAPPED),
    "deque": (WEAPONS, "std::deque<int> ammo = std::deque<int>(kWeapons);", armed(), ammo(),
              SWAPPED),
    "vector_of_bools": (WEAPONS, "std::vector<bool> has = std::vector<bool>(kWeapons);",
                        "has[kBow] = true;", "has[kBow]", SWAPPED),
    "bitset": (WEAPONS, "std::bitset<kWeapons> has;", "has.set(kBow);", "has.to_ulong()", INSERTED),
    "mask": (WEAPONS, "unsigned has = 0;", "has = 1 << kRifle | 1 << kBow;", "has", SWAPPED),
    "longer_array": ("struct Slot { int owner = -1; }; constexpr int kSlots = 4;",
                     "Slot slots[kSlots];", "slots[0].owner = 3;",
                     "slots[0].owner * 10 + slots[kSlots - 1].owner", ("kSlots = 4", "kSlots = 8")),
    "larger_grid": ("struct Cell { std::vector<int> loot{2, 3}; }; constexpr int kSide = 2;",
                    "Cell grid[kSide][kSide];", "grid[0][0].loot[0] = 9;",
                    "grid[0][0].loot[0] * 100 + grid[0][kSide - 1].loot.at(0) * 10 + "
                    "grid[kSide - 1][0].loot.at(1)", ("kSide = 2", "kSide = 3")),
    "short_array": ("struct Foe { int hp = 0; /* more */ };",
                    "Foe* foes = nullptr; Foe* boss = nullptr;",
                    "foes = new Foe[2]; foes[0].hp = 5; boss = new Foe{48};", "foes[1].hp",
                    ("/* more */", "int armour[7] = {};")),
    "zero_tail": ("struct Foe { long hp = 0, mp = 0; /* more */ };", "Foe* foes = nullptr;",
                  "foes = new Foe[9]; foes[0].hp = 5;", "foes[8].hp /* sum */",
                  ("/* more */", "long armour = 7;", "/* sum */", "+ foes[8].armour")),
    "longer_tuple": ("", "std::tuple<int, long> score;",
                     "std::get<int>(score) = 5, std::get<long>(score) = 7;",
                     "std::get<int>(score) * 10 + std::get<long>(score)",
                     ("<int, long>", "<bool, int, long>")),
    "reordered_tuple": ("", "std::tuple<int, float> score;",
                        "std::get<int>(score) = 5, std::get<float>(score) = 7;",
                        "std::get<int>(score)", ("<int, float>", "<float, int>")),
    "widened_tuple": ("", "std::tuple<int, short> score;",
                      "std::get<0>(score) = 5, std::get<1>(score) = 7;",
                      "std::get<0>(score) * 10 + std::get<1>(score)",
                      ("<int, short>", "<long, short, int>")),
    "tuples_new_element": ("", "std::tuple<int, long> score{1, 2};", "", "0 /* sum */",
                           ("<int, long> score{", "<float, int, long> score{9, ",
                            "/* sum */", "+ std::get<float>(score)")),
    "swapped_pair": ("", "std::pair<int, float> score;",
                     "std::get<int>(score) = 5, std::get<float>(score) = 7;",
                     "std::get<int>(score)", ("<int, float>", "<float, int>")),
    "arrays_in_a_vector": ("struct Slot { int owner = -1; }; constexpr int kSlots = 4;",
                           "std::vector<std::array<Slot, kSlots>> bags;", "bags.resize(2);",
                           "bags[1][kSlots - 1].owner", ("kSlots = 4", "kSlots = 8")),
    "cleared_array": (
        "constexpr int kSlots = 4; struct Slot { int hp = 5; };", "Slot slots[kSlots];",
        "for (Slot& one : slots) one.hp = 0; slots[1].hp = 2;",
        "slots[kSlots - 1].hp", ("kSlots = 4", "kSlots = 6")),
    "used_up_list": ("", "/* new */", "/* use */", "0 /* sum */",
                     ("/* new */", "std::vector<int> todo{1, 2};", "/* use */", "todo.clear();",
                      "/* sum */", "+ todo.size()")),
    "renamed_comparator": (
        "struct Later { bool operator()(int a, int b) const { return a > b; } };",
        "std::priority_queue<int, std::vector<int>, Later> due;",
        "due.push(4), due.push(1);", "due.top()", ("Later", "ByTime")),
    "new_objects": ("""struct Mind { virtual ~Mind() {} virtual int plan() { return 1; } };
                       struct Sly : Mind { std::vector<int> v{4}; int plan() { return v[0]; } };""",
                    "/* new */", "", "0 /* sum */",
                    ("/* new */", """std::unique_ptr<Mind> mind = std::make_unique<Sly>();
                                     std::shared_ptr<int> luck = std::make_shared<int>(30);""",
                     "/* sum */", "+ (mind ? mind->plan() : 0) + (luck ? *luck : 0)")),
    "new_containers": (
        "struct Foe { int hp = 1; /* more */ };", "std::vector<Foe> foes; /* new */",
        "foes.resize(300);", "foes.size() /* sum */",
        ("/* more */", "std::vector<int> runes = std::vector<int>(2000, 3);", "/* new */", """
            std::map<int, std::string> names{{1, "a name too long to be short"}, {2, "b"}};
            std::unordered_map<int, int> costs{{4, 5}}; std::deque<int> turns{6, 7};
            std::list<int> path{8}; std::unique_ptr<int> luck = std::make_unique<int>(9);""",
         "/* sum */", """+ (foes[0].runes[0] = 50, foes[1].runes.clear(), foes[299].runes.at(0))
            + (names[3] = "c", names.erase(2), names.at(1).size()) + (costs[9] = 1, costs.at(4))
            + (turns.resize(900), turns.at(1)) + (path.push_back(1), path.front()) + *luck""")),
}


known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@pytest.mark.parametrize("case", [
    pytest.param(case, marks=[known_issue] * (case == "renamed_comparator")) for case in CASES])
def test_the_game_finds_what_it_would_have_in_its_own_room(shop, case):
    rebased, own = seen_after_rebase(shop, *builds(shop, *CASES[case]), "seen")
    assert rebased == own


def test_what_only_the_windows_inputs_use_up_is_there_when_it_begins(shop):
    old, new = builds(shop, "", "/* new */", "", "0", (
        "/* new */", "std::vector<int> shields{1, 2};", "if (n == 10)",
        "if (actions.size() && actions[0].kind == 3) shields.clear(); if (n == 10)"))
    mark = shop.play_without_start(old, 3000, [(2985, 3, 1, "x")], lead=50)
    moved = shop.json("rebase", mark, "--build", new, "-o", shop.folder / "moved.tickrec",
                      *shop.check("expect(w.stuck == false)"))["file"]
    assert [shop.json("inspect", moved, "shields", "--step", step)["value"]
            for step in (2980, 2990)] == [[1, 2], []]


def test_rebase_fills_a_new_container_as_its_constructor_does(shop):
    old, new = builds(shop, "", "/* new */", "", "0",
                      ("/* new */", "std::vector<int> slots{1, 2};"))
    assert seen_after_rebase(shop, old, new, "slots") == [[1, 2], [1, 2]]


@pytest.mark.parametrize("before, members, early, edits, words", [
    ("", "std::priority_queue<int> due;", "due.push(1), due.push(5);",
     ("queue<int>", "queue<int, std::vector<int>, std::greater<int>>"), "the order of its queue"),
    ("struct Later { bool operator()(int a, int b) const { return a > b; } };",
     "std::priority_queue<int, std::vector<int>, Later> due;", "due.push(1), due.push(5);",
     ("Later", "Sooner", "a > b", "a < b"), "the order of its queue"),
    ("struct Walk { int a; }; struct Run { int a; }; struct Swim { int a; };",
     "std::variant<Walk, Run> gait;", "gait = Walk{3};",
     ("Walk", "Stroll", "<Stroll, Run>", "<Swim, Run, Stroll>"), "more than one new one"),
    ("", "std::tuple<int, int> score{1, 2};", "",
     ("<int, int> score{", "<bool, int, int, int> score{true, 0, "), "World::score"),
    ("", "std::tuple<int, long> score{1, 2};", "", ("<int, long>", "<long, int>"),
     "is which")],
    ids=["queue", "own_comparator", "variant", "tuple", "swapped_or_resized"])
def test_what_nothing_pairs_is_refused(shop, before, members, early, edits, words):
    old, new = builds(shop, before, members, early, "0", edits)
    assert words in rebase(shop, old, new, INCONCLUSIVE)["reason"]


@pytest.mark.parametrize("top, early, seen, edit", [
    ("waves = {4, 4, 7}", "pop(waves)", "waves[1]", ("{4,", "{9,")),
    ("waves = {4, 5, 7}", "pop(waves)", "waves[1]", ("5,", "9,")),
    ("waves = {{n = 4}, {n = 4}, {n = 7}}", "pop(waves)", "waves[1].n * 10 + waves[2].n",
     ("{{n = 4}, {n = 4}, {n = 7}}", "{{n = 9}, {n = 4}, {n = 8}}")),
    ("stock = {5, 4, 3}", "stock[1] = 4", "stock[1] * 10 + stock[2]", ("5, 4", "5, 8")),
    ("orc = setmetatable({}, {__index = {bite = 4}})", "", "orc.bite", ("= 4", "= 9")),
    ("orc = {} bites = {[orc] = 4}", "", "bites[orc]", ("= 4", "= 9"))],
    ids=["used_up", "moved_up", "tables", "played", "metatable", "table_as_key"])
def test_a_scripts_tuned_number_goes_to_its_own_entry(shop, top, early, seen, edit):
    script = f"""{top}
        function pop(list) for i = 1, #list do list[i] = list[i + 1] end end
        function on_step(n)
          if n == 10 then {early} end
          if n == 2980 then seen = {seen} end
        end"""
    host = edited(LUA_HOST, "lua_State* lua", "int wind = 0; bool stuck = false; lua_State* lua",
                  'lua_getglobal(lua, "on_step");', STUCK + 'lua_getglobal(lua, "on_step");',
                  "bool reload(", "bool unused(")
    new = shop.build(edited(host, *WIND), script.replace(top, edited(top, *edit)))
    rebased, own = seen_after_rebase(shop, shop.build(host, script), new, "lua.seen")
    assert rebased == own


@pytest.mark.parametrize("before, after", [
    ("int, float", "long, float, int"), ("int, float, long", "long, float"),
    ("int, long", "long, int"), ("int, int", "long, int, bool")])
def test_a_patch_that_only_resizes_a_tuples_elements_makes_no_difference(shop, before, after):
    source = world(f"std::tuple<{before}> score;",
                   "std::get<0>(score) += 2, std::get<1>(score) += 1;", headers=["tuple"])
    assert shop.try_patch(source, before, after)["verdict"] == "equivalent"
