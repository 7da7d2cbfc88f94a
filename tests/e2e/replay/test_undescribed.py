"""inspect, history and checks, on games that describe nothing."""
import functools

import pytest

from duel import Desk
from harness import BUILD


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    return Desk(tmp_path_factory.mktemp("desk"))


@pytest.fixture(scope="module")
def recording(desk):
    return functools.cache(lambda game: desk.record("", BUILD / f"tests/games/{game}.so").file)


@pytest.mark.parametrize("game, path, line", [
    ("estate", "", "g_harvests = 0"),
    ("estate", "courier.horses[1]", "courier.horses[1] = 2"),
    ("estate", "favourite", "favourite = &fields[2]\nfavourite.wool = 0"),
    ("estate", "fortune", "fortune = 18446744073709551614"),
    ("quarry", "things.thing.next.load", "things.thing.next.load = 2"),
    ("fable", "lua.PRICES", "lua.PRICES.apple = 3\nlua.PRICES.pear = 4")])
def test_inspect_follows_whatever_leads_to_a_value(desk, recording, game, path, line):
    assert line in desk.tickrec("inspect", recording(game), *filter(None, [path])).stdout


def test_history_follows_a_value_in_lua(desk, recording):
    lines = desk.tickrec("history", recording("fable"), "lua.state.takings", "--from", 29,
                         "--to", 32).stdout.splitlines()
    assert [line.split()[-1] for line in lines[:3]] == ["0", "3", "6"]


@pytest.mark.parametrize("game, condition", [
    ("estate", "not (world.fortune <= 5) and world.fortune > math.maxinteger"),
    ("estate", "tostring(world.fortune) == '18446744073709551614' and world.fortune % 10 == 4"),
    ("estate", "world.fortune + 1 ~= world.fortune and world.fortune - (world.fortune - 3) == 3"),
    ("estate", "world.fortune & 3 == 2 and world.fortune >> 62 == 3 and ~world.fortune == 1"),
    ("estate", "world.favourite == world.fields[2] and world.favourite ~= world.fields[3]"),
    ("estate", "world.flock.next.wool == 2 and world.favourite.next == nil"),
    ("estate", "world.g_harvests == 0 and world.kPrices[1] == 4"),
    ("estate", "world.staff[0].beds[2] == 0 and not world.staff[0].miles"),
    ("quarry", "world.charges[19].fuse == 0 and #world.rock == 64"),
    ("fable", "world.lua.state.now == step.number and #world.lua.state.animals == 8"),
    ("fable", "sum(pairs(world.lua.PRICES)) == 7 and world.lua.state.nothing == nil")])
def test_a_check_sees_what_inspect_shows(desk, recording, tmp_path, game, condition):
    check = tmp_path / "check.lua"
    check.write_text("""
        function sum(...) local all = 0 for _, one in ... do all = all + one end return all end
        function check(world, step) expect(%s) end""" % condition)
    report = desk.json("rerun", recording(game), "--check", check)
    assert report["original"]["check"]["outcome"] == "passed"
