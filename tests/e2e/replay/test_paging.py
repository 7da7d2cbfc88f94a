"""A plain re-run starts before its world is whole, and must give the same answers."""
import pytest

from duel import Desk
from harness import BUILD

WANDERER = BUILD / "tests/games/wanderer_original.so"


@pytest.fixture
def desk(tmp_path):
    return Desk(tmp_path)


@pytest.mark.parametrize("way", ["", "survey", "system"])
def test_a_game_may_touch_any_of_its_world_in_any_way(desk, way):
    room = desk.record(way, WANDERER)
    for first, last in (100, 200), (90, 90), (0, 40):
        report = desk.json("rerun", room.file, "--from", first, "--to", last, "--hashes")
        assert report["hashes"] == [room.hashes[step] for step in range(first, last + 1)]


def test_a_real_crash_is_not_taken_for_an_absent_chunk(desk):
    stop = desk.json("rerun", desk.record("crash", WANDERER).file)["original"]["stop"]
    assert stop["step"] == 175 and "signal 11" in stop["how"]


def test_a_chunk_that_the_game_never_touches_is_still_fetched(make_cluster, tmp_path):
    """This room loads slowly, so its step 0 is not made again."""
    cluster = make_cluster(recorders=3, gateways=1)
    room = cluster.room("--unpaced", "--players", 2, "--world-mb", 16, "--steps", 60, "--mark", 60,
                        "--load-s", 1, "--map-folder", tmp_path)
    assert room.wait() == 0
    rerun = ["rerun", room.events("answer")[0]["mark"], "--cache", tmp_path / "cache"]
    assert cluster.json(*rerun)["verdict"] == "identical"
    cached = [path.stat().st_size for path in (tmp_path / "cache/fetched").iterdir()]
    assert sum(cached) > 8_000_000, "half of each record is random, and all were fetched"
