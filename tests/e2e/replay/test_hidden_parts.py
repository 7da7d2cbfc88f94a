"""Virtual bases and heap arrays are shown whole, and nothing else is taken for an array."""
import pytest

from harness import CHECK_FAILED
from workshop import Workshop, world

GAME = world("""
    Boss boss;
    Boss spare[2];
    std::unique_ptr<Unit> unit = std::make_unique<Boss>();
    Part* parts = new Part[5];
    Drone* drones = new Drone[3];
    std::string* names = new std::string[2];
    std::unique_ptr<Part[]> owned = std::make_unique<Part[]>(2);
    std::shared_ptr<int[]> made = std::make_shared<int[]>(5);
    std::shared_ptr<Part[]> shared{new Part[3]};
    int* few = new int[3]{7};
    Pair* pair = new Pair;
    int* first = &pair->first;
    Numbered* numbered = new Numbered;
    Part* member = &numbered->part;""", """
    if (n != 70) return;
    boss.Unit::hp = spare[1].Unit::hp = unit->hp = 1;
    boss.Flier::Body::mass = parts[4].wear = drones[2].fuel = owned[1].wear = 1;
    made[4] = shared[2].wear = few[2] = 1;
    names[1] = "bo";""", """
    struct Body { int mass = 0; };
    struct Unit : virtual Body { int hp = 0; virtual ~Unit() = default; };
    struct Flier : virtual Unit { int wings = 2; };
    struct Walker : virtual Unit { int legs = 4; };
    struct Boss : Flier, Walker { int hp = 9; };
    struct Part { int wear = 0; ~Part() { wear = 0; } };
    struct Drone { int fuel = 0; virtual ~Drone() = default; };
    struct Pair { int first = 1, second = 2; };
    struct Numbered { long id = 2; Part part; int more = 3; };""", ["memory", "string"])


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module", params=[("g++", []), ("clang++-19", ["-fstandalone-debug"])],
                ids=["gcc", "clang"])
def file(shop, request):
    compiler, options = request.param
    return shop.play(shop.build(GAME, compiler=compiler, options=options), 100)


def test_inspect_shows_each_part_once(shop, file):
    def value(path):
        return shop.json("inspect", file, path, "--step", 80)["value"]
    assert value("boss") == {"wings": 2, "legs": 4, "hp": 9, "Unit::hp": 1, "mass": 1}
    assert (value("spare[1].Unit::hp"), value("unit.mass")) == (1, 0)
    assert value("parts") == [{"wear": 0}] * 4 + [{"wear": 1}]
    assert value("drones") == [{"fuel": 0}] * 2 + [{"fuel": 1}]
    assert (value("names"), value("made"), value("made[4]")) == (["", "bo"], [0, 0, 0, 0, 1], 1)
    assert value("few")[:3] == [7, 0, 1]


def test_history_lists_their_changes(shop, file):
    for path in "boss spare unit parts drones names owned made shared few".split():
        changes = shop.json("history", file, path)["changes"]
        assert [change["step"] for change in changes] == [0, 70], path


def test_each_comes_to_every_element(shop, file):
    for path in ["parts", "owned", "shared"]:
        check = shop.check(f"for _, part in each(w.{path}) do expect(part.wear == 0) end")
        assert shop.json("find", file, *check, code=CHECK_FAILED)["step"] == 70


def test_a_pointer_still_reads_as_the_value_that_it_points_to(shop, file):
    shop.tickrec("find", file, *shop.check("""
        expect(w.few == 7 and w.few + 1 == 8 and w.made == 0 and w.shared.wear == 0)
        expect(w.first == 1 and #w.first == 1 and #w.member == 1)"""))


def test_history_follows_each_pointer_that_may_own_an_array(shop):
    file = shop.play(shop.build(world("""
        Unit *player, *units = player = new Unit[64];
        uint8_t* tiles = new uint8_t[4096]();
        std::unique_ptr<uint8_t[]> fog = std::make_unique<uint8_t[]>(4096);""", """
        if (n == 30) units[1].target = player;
        if (n == 70) units[5].hp = tiles[9] = fog[9] = 1;""",
                                      "struct Unit { int hp = 100; Unit* target = nullptr; };",
                                      ["memory"])), 100)
    for path, steps in {"units": [0, 30, 70], "tiles": [0, 70], "fog": [0, 70],
                        "units[1].target": [0, 30]}.items():
        assert [change["step"] for change in shop.json("history", file, path)["changes"]] == steps


def test_json_has_every_entry_of_a_table_that_is_keyed_by_objects(shop):
    game, = shop.build_scripts("""
        wakes = {[print] = 1, [type] = 2}
        for i = 3, 5 do wakes[function() return i end] = i end
        function on_step() end""")
    value = shop.json("inspect", shop.play(game, 20), "lua.wakes")["value"]
    assert sorted(value.values()) == [1, 2, 3, 4, 5]
