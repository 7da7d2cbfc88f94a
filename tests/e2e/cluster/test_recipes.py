"""A young room sends its recipe, and each recorder's own worker makes step 0 (rule 44)."""
import contextlib
import os
from pathlib import Path

import pytest

from harness import COULD_NOT_RUN, Cluster, wait_until
from recordings import live_hashes, wait_until_kept
from workshop import Workshop, mark_in, world

MB = 10**6
OLD_BUILD = os.environ.get("TICKREC_TEST_OLD_BUILD")
ROOM = "--unpaced", "--players=2", "--steps=60", "--world-mb=10", "--unique-percent=100"


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "cluster", recorders=3, gateways=1)) as cluster:
        cluster.workers = [cluster.add("worker", machine=each.name) for each in cluster.recorders]
        yield cluster


def counted(cluster, name):
    return [recorder["counters"].get(name, 0) for recorder in cluster.json("status")["recorders"]]


def play(cluster, seed, *flags):
    room = cluster.room(*ROOM, "--seed", seed, *flags)
    assert room.wait_with_descendants() == 0
    return room


def expect_rerun(cluster, room, *target):
    report = cluster.json("rerun", *target, "--hashes", "--full-hash")
    live = live_hashes(room)
    assert report["verdict"] == "identical"
    assert report["hashes"][-1] == live[report["last_step"]]


def base_bytes(recorders):
    return sum(file.stat().st_size for recorder in recorders for file in recorder.data.iterdir()
               if file.suffix in (".checkpoints", ".kept-objects"))


def leave_only_a_recipe(cluster):
    """The workers are then gone. The first few rooms' bases are made or sent, as is right."""
    seeds = iter(range(1, 1000))

    def leaves_one():
        before = base_bytes(cluster.recorders)
        room = play(cluster, next(seeds))
        if base_bytes(cluster.recorders) > before + MB:
            return None
        stop_workers(cluster)
        if base_bytes(cluster.recorders) > before + MB:
            return start_workers(cluster)
        return room, room.events("started")[0]["session"]
    room, session = wait_until(leaves_one, "a room sends no base")
    wait_until_kept(cluster, session, 60)
    return room, session


def start_workers(cluster):
    for worker in cluster.workers:
        worker.start()


def stop_workers(cluster):
    for worker in cluster.workers:
        worker.kill()


def test_a_mark_whose_base_was_made_needs_no_worker_afterwards(cluster):
    cluster.start()
    seeds = iter(range(1, 1000))
    rooms = []

    def all_have_made_one():
        rooms.append(play(cluster, next(seeds), "--mark=60"))
        return min(counted(cluster, "made_bytes")) > MB
    wait_until(all_have_made_one, "every recorder has had keys made")
    for server in [*cluster.workers, *cluster.recorders[1:]]:
        server.kill()
    for room in rooms:
        expect_rerun(cluster, room, room.events("answer")[0]["mark"])


def test_a_session_that_is_only_a_recipe_is_rerun_marked_and_exported(cluster, tmp_path):
    room, session = leave_only_a_recipe(cluster.start())
    for recorder in cluster.recorders:
        recorder.stop()
        recorder.start()
    cluster.wait_for_ledger()
    start_workers(cluster)
    steps = session, "--from", 0, "--to", 60
    wait_until(lambda: cluster.tickrec("rerun", *steps, code=None).returncode == 0, "it re-runs")
    expect_rerun(cluster, room, *steps)
    mark = cluster.json("mark", session, "--step=60")["id"]
    stop_workers(cluster)
    cluster.tickrec("export", mark, "-o", tmp_path / "mark.tickrec")
    expect_rerun(cluster, room, tmp_path / "mark.tickrec")


def test_a_recipe_without_a_worker_is_out_of_reach_and_not_lost(cluster):
    room, session = leave_only_a_recipe(cluster.start())
    steps = session, "--from", 0, "--to", 60
    assert "worker" in cluster.tickrec("rerun", *steps, code=COULD_NOT_RUN).stderr
    cluster.workers[0].start()
    wait_until(lambda: cluster.tickrec("rerun", *steps, code=None).returncode == 0, "it re-runs")
    expect_rerun(cluster, room, *steps)


@pytest.mark.parametrize("release", ["this", "last"])
def test_a_drain_gives_the_base_itself_to_a_recorder_that_has_no_worker(cluster, release):
    if release == "last" and not OLD_BUILD:
        pytest.skip("TICKREC_TEST_OLD_BUILD is not set")
    room, session = leave_only_a_recipe(cluster.start())
    spare = cluster.add("recorder")
    if release == "last":
        spare.arguments[0] = str(Path(OLD_BUILD) / "bin/tickrec")
    cluster.recorders.append(spare.start())
    cluster.wait_for_ledger()
    start_workers(cluster)
    cluster.tickrec("drain", cluster.recorders[0].listen)
    wait_until(lambda: base_bytes([spare]) > 4 * MB, "the spare has the base")
    stop_workers(cluster)
    steps = session, "--from", 0, "--to", 60
    wait_until(lambda: cluster.tickrec("rerun", *steps, code=None).returncode == 0, "it re-runs")
    expect_rerun(cluster, room, *steps)


def test_a_drain_ends_and_loses_no_recipe_though_no_worker_is_left(cluster):
    room, session = leave_only_a_recipe(cluster.start())
    spare = cluster.add("recorder")
    cluster.recorders.append(spare.start())
    cluster.wait_for_ledger()
    cluster.tickrec("drain", cluster.recorders[0].listen)
    cluster.add("worker", machine=spare.name, recorders=spare.listen).start()
    steps = session, "--from", 0, "--to", 60
    wait_until(lambda: cluster.tickrec("rerun", *steps, code=None).returncode == 0, "it re-runs")
    expect_rerun(cluster, room, *steps)


@pytest.mark.parametrize("otherwise", ["cells[9] = 1", "abort()"], ids=["differs", "crashes"])
def test_a_world_that_comes_out_otherwise_is_sent(cluster, tmp_path, otherwise):
    game = Workshop(tmp_path).build(world(f"""
        std::vector<unsigned long> cells = [] {{
          std::vector<unsigned long> cells(1 << 20);
          for (unsigned long n = 1; auto& cell : cells) cell = n = n * 6364136223846793005 + 1;
          if (tickrec::OutsideWorld outside; !getenv("LIVE")) {otherwise};
          return cells;
        }}();""", "cells[n] += cells[9];", headers=["cstdlib", "vector"]))
    cluster.start().env["LIVE"] = "1"
    mark = mark_in(cluster, game, 30)
    stop_workers(cluster)
    assert cluster.json("rerun", mark, "--full-hash")["verdict"] == "identical"
