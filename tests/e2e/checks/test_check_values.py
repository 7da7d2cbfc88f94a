"""A check reads each value as the game does."""
import sys

import pytest

from harness import BIN, CHECK_FAILED, COULD_NOT_RUN, run
from workshop import LUA_HOST, Workshop, world

GAME = world("std::vector<Unit> units{{0x9e3779b97f4a7c15, 3, 100}, {42, 3, 100}};"
             "int64_t bits = 0, slot = 0;", """
    tickrec::send_message(1, std::string_view(reinterpret_cast<char*>(&units[0].id), 8));
    if (n != 70) return;
    units[0].hp += 5;
    bits = units[0].id;
    slot = (1000 * units[0].id + 0xf000000000000001) % 1000;
    units[0].owner = ~0ULL;
    units.push_back(units[0]);""", "struct Unit { uint64_t id, owner; int hp; };", ["vector"])


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def file(shop):
    return shop.play(shop.build(GAME), 100)


@pytest.mark.parametrize("body", [
    """collectgarbage()
       for _, unit in each(w.units) do
         expect(unit.hp <= (last[unit.id] or unit.hp))
         last[unit.id] = unit.hp
       end""",
    "local seen = {} for _, u in each(w.units) do expect(not seen[u.id]) seen[u.id] = true end",
    "expect(w.units[0].owner ~= 0xffffffffffffffff)",
    "expect(w.units[0].owner ~= 18446744073709551615 and w.units[0].id == 0X9E3779B97F4A7C15)"])
def test_a_large_id_is_a_key_and_equals_its_numeral(shop, file, body):
    found = shop.json("find", file, *shop.check(body, "local last = {}"), code=CHECK_FAILED)
    assert found["step"] == 70


@pytest.mark.parametrize("body", [
    "expect(w.units[0].owner ~= ~0 and w.units[0].owner ~= -1)",
    "expect(w.bits ~= 0x9e3779b97f4a7c15)",
    "expect(w.bits == 0 or string.unpack('<I8', string.pack('<i8', w.bits)) ~= w.bits)",
    "expect(w.slot ~= (1000 * 0x9e3779b97f4a7c15 + 0xf000000000000001) % 1000)"])
def test_a_large_number_equals_its_bits_and_wraps_round(shop, file, body):
    assert shop.json("find", file, *shop.check(body), code=CHECK_FAILED)["step"] == 70


def test_a_large_id_is_printed_and_packed_as_any_other(shop, file):
    check = shop.check("""
        if step.number ~= 1 then return end
        local id, data = w.units[0].id, step.messages[1].data
        expect(select(2, string.unpack("<c0I8", data)) == id and string.pack("<I8", id) == data)
        expect(string.unpack("<i8", data) < 0 and -0x8000000000000000 == math.mininteger)
        note("%d %% %x %22i|%s %.1e %d", id, id, id, id, id, -1) -- It's 0xffffffffffffffff.
        note('0xffffffffffffffff \\' '..[=[ ]] 0xffffffffffffffff ]=]..0xffffffffffffffff)""")
    number = 0x9e3779b97f4a7c15
    assert shop.json("find", file, *check)["original"]["check"]["notes"] == [
        f"step 1: {number} % {number:x} {number:22}|{number} 1.1e+19 -1",
        f"step 1: 0xffffffffffffffff '  ]] 0xffffffffffffffff {2**64 - 1}"]


@pytest.fixture(scope="module")
def hero(shop):
    return shop.play(shop.build(world("""
        char anim[16] = "running";
        int ammo = 5, *held = &ammo, **held_twice = &held, *slots = new int[3]{1, 1, 1};
        Phase phase = Phase::kPlaying;
        const Phase& match = phase;
        std::string name = "ana", *leader = &name;
        int spare = 0, *aim = &ammo, *rows[2] = {new int[3]{}, new int[3]{}};
        bool is_open = false, *door = nullptr;""", """
        if (n == 70) door = &is_open, aim = &spare, rows[1][2] = 9;
        if (n == 70) strcpy(anim, "dead"), ammo = slots[2] = 0, phase = Phase::kOver, name = "bot";
        """, "enum class Phase { kPlaying, kOver };", ["cstring"])), 100)


@pytest.mark.parametrize("condition", [
    'w.anim ~= "dead"', "w.held ~= 0", "w.held_twice ~= 0", 'w.match ~= "kOver"',
    'w.leader ~= "bot"', "w.held[0] ~= 0", "w.slots[2] ~= 0", "w.held > 0", "w.held - 1 > 0",
    "not w.door", "w.aim == w.held", "w.rows[1][2] == 0", "w.held ~= 0 and w.slots[0] == 1",
    "(w.held == 5) == (nil == w.door) and w.door == nil"])
def test_a_text_ends_at_its_zero_and_a_pointer_is_what_it_points_to(shop, hero, condition):
    found = shop.json("find", hero, *shop.check(f"expect({condition})"), code=CHECK_FAILED)
    assert found["step"] == 70


# Linux counts a parent's peak memory as its child's too, so pytest cannot be the parent.
WEIGH = r"""
import os, pathlib, re, subprocess, sys, time
child = subprocess.Popen(sys.argv[1:], stdout=subprocess.DEVNULL)
while not (ended := os.wait4(child.pid, os.WNOHANG))[0]:
    status = pathlib.Path(f"/proc/{child.pid}/status").read_text()
    if any(int(kib) > 512 << 10 for kib in re.findall(r"VmRSS:\s*(\d+)", status)):
        child.kill()
    time.sleep(0.05)
print(ended[1], ended[2].ru_maxrss)
"""


def test_indexing_a_large_map_keeps_to_a_checks_memory(shop):
    game = world("std::map<int, int> healths;",
                 "for (int i = 0; n == 1 && i < 100000; ++i) healths[i] = 100;", headers=["map"])
    check = shop.check("""
        if step.number == 0 then return collectgarbage("stop") end
        for i = 0, 9 do expect(w.healths:at(i).second == 100) end""")
    arguments = [BIN / "tickrec", "rerun", shop.play(shop.build(game), 600, lead=600), *check]
    status, peak_kib = run(sys.executable, "-c", WEIGH, *arguments, env=shop.env).stdout.split()
    assert int(status) == 0 and int(peak_kib) < 256 << 10


@pytest.fixture(scope="module")
def squad(shop):
    return shop.play(shop.build(world("std::vector<Unit> units{3}; std::vector<int> hp{9, 9};", """
        for (int i = 0; i < 3; ++i) {
          Unit& other = units[n >= 70 && i == 2 ? 2 : (i + 1) % 3];
          units[i].target = units[i].ally = &other;
          units[i].named = &other;
        }
        if (n == 70) hp[0] = -5;""", """
        struct Place { int x = 0; };
        struct Entity { Place place; };
        struct Named { int name = 0; };
        struct Unit : Entity, Named { Entity* target; Named* named; Unit* ally; int rank = 4; };
        """, ["vector"])), 100, lead=60)


@pytest.mark.parametrize("body", [
    "local seen = {} for _, u in each(w.units) do expect(not seen[u.ally]) seen[u.ally] = 1 end",
    "local seen = {} for _, u in each(w.units) do seen[u.target] = 1 end expect(seen[w.units[0]])",
    "for _, u in each(w.units) do expect(u.target ~= u and u.rank == 4 and u.place.x == 0) end",
    "for _, u in each(w.units) do expect(u.named ~= u) end",
    "expect(math.min(table.unpack(w.hp)) > 0 and select('#', table.unpack(w.hp)) == 2)"])
def test_an_object_is_one_however_it_is_reached(shop, squad, body):
    found = shop.json("find", squad, "--from", 40, *shop.check(body), code=CHECK_FAILED)
    assert found["step"] == 70


def test_an_array_behind_a_pointer_keeps_its_shape(shop):
    game = world("""int (*grid)[8] = new int[10][8]{}, *row = new int[40]{}, *same = row;
                    Unit* squad = new Unit[20]{};
                    Entity* leader = squad;""", "grid[2][3] = row[30] = squad[7].rank = 5;",
                 "struct Entity { int x; }; struct Unit : Entity { int rank, level, age; };")
    check = shop.check("""local squad, leader = w.squad, w.leader
        expect(w.grid[2][3] == 5 and w.row == w.same and w.row[30] == 5 and squad[7].rank == 5)""")
    shop.tickrec("find", shop.play(shop.build(game), 20), "--from", 1, *check)


def test_a_pointer_prints_as_a_path_and_its_target_as_a_value(shop, squad):
    check = shop.check('expect(tostring(w.units[0].ally) == "&units[1]") '
                       'expect(tostring(w.units[1]):find("rank: 4"))')
    shop.tickrec("find", squad, "--from", 40, "--to", 60, *check)


def test_an_object_that_is_kept_as_a_key_is_an_error(shop, squad):
    check = shop.check("local u = w.units[0] expect(not last[u]) last[u] = 1", "local last = {}")
    assert "as a key" in shop.tickrec("find", squad, *check, code=COULD_NOT_RUN).stderr


@pytest.mark.parametrize("condition", [
    "type(w.units[0].id) ~= 'number' or w.bits == 0",
    "tonumber('11400714819323198485') ~= w.bits",
    "math.floor(tonumber('18446744073709551615')) ~= math.abs(math.ceil(w.units[0].owner))",
    "not ({[w.units[0].owner] = 1})[tonumber('0xffffffffffffffff')]",
    "tonumber(w.units[0].owner) ~= 0xffffffffffffffff"])
def test_a_large_id_is_a_number(shop, file, condition):
    found = shop.json("find", file, *shop.check(f"expect({condition})"), code=CHECK_FAILED)
    assert found["step"] == 70


def test_a_pointer_to_a_number_converts_to_it(shop, hero):
    check = shop.check("expect(tonumber(w.held) ~= 0 and tonumber('z', 36) == 35) "
                       "expect(not tonumber(w))")
    assert shop.json("find", hero, *check, code=CHECK_FAILED)["step"] == 70


def test_many_misses_in_a_large_map_keep_to_a_checks_time(shop):
    game = world("std::map<int, int> ids;", """
        for (int i = 0; n == 1 && i < 20000; ++i) ids[i] = 1;
        if (n == 5) ids[30007] = 1;""", headers=["map"])
    check = shop.check("for i = 30000, 50000 do expect(not w.ids:has(i)) end")
    found = shop.json("find", shop.play(shop.build(game), 10), *check, code=CHECK_FAILED)
    assert found["step"] == 5


def test_a_large_id_that_is_an_enum_is_positive(shop):
    file = shop.play(shop.build(world("Id id{0x9e3779b97f4a7c15};", "",
                                      "enum class Id : uint64_t {};", ["cstdint"])), 100)
    assert str(shop.json("inspect", file, "id", "--step", 80)["value"]) == str(0x9e3779b97f4a7c15)
    check = shop.check("expect(w.id > 0 and ({[0x9e3779b97f4a7c15] = 1})[w.id])")
    shop.tickrec("find", file, *check)


def test_a_scripts_key_may_have_a_zero_byte(shop):
    game = shop.build(LUA_HOST, r'banned = {["a\0b"] = 1, a = 2} function on_step() end')
    check = shop.check(r'expect(w.lua.banned["a\0b"] == 1 and w.lua.banned["a\0c"] == nil)')
    shop.tickrec("find", shop.play(game, 100), *check)


def test_a_pointer_to_a_wide_text_is_not_unequal_to_that_text(shop):
    file = shop.play(shop.build(world('const wchar_t* state = L"dead";', "")), 100)
    shop.tickrec("find", file, *shop.check('expect(w.state ~= "dead")'), code=CHECK_FAILED)
