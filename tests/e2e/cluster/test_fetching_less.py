"""Step 0 is made again, and windows are split. Neither may ever cost a mark (rules 32 and 33)."""
import os
import re
import signal

import pytest

from harness import wait_until
from recordings import live_hashes
from workshop import Workshop, world

MB = 10**6
several_cores = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="it has one core")


def press(cluster, *flags):
    room = cluster.room("--unpaced", "--players", 2, "--steps", 450, "--mark", 450,
                        "--lead-steps", 300, *flags)
    assert room.wait() == 0
    return room, room.events("answer")[0]["mark"]


def rerun(cluster, room, *target):
    report = cluster.json("rerun", *target, "--hashes")
    live = live_hashes(room)
    assert report["verdict"] == "identical"
    assert report["hashes"] == [live[step]
                                for step in range(report["first_step"], report["last_step"] + 1)]
    return report


def served(cluster):
    return sum(recorder["counters"].get("served_bytes", 0)
               for recorder in cluster.json("status")["recorders"])


def test_only_what_has_changed_since_step_0_is_fetched_unless_all_is_asked_for(make_cluster,
                                                                               tmp_path):
    cluster = make_cluster(recorders=3, gateways=1)
    room, mark = press(cluster, "--world-mb", 80)

    def fetched(name, *flags):
        rerun(cluster, room, mark, "--cache", tmp_path / name, *flags)
        return sum(file.stat().st_size for file in (tmp_path / name / "fetched").iterdir())
    assert fetched("made") < 5 * MB
    assert fetched("stored", "--full-hash") > 35 * MB
    assert cluster.json("inspect", mark, "steps")["verified"]


def test_a_room_that_loads_slowly_is_not_made_again(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1)
    room, mark = press(cluster, "--world-mb", 20, "--load-s", 1, "--map-folder", tmp_path)
    for name, flags in (("plain", []), ("stored", ["--full-hash"])):
        rerun(cluster, room, mark, "--cache", tmp_path / name, *flags)
    assert {*os.listdir(tmp_path / "plain/fetched")} == {*os.listdir(tmp_path / "stored/fetched")}


@pytest.mark.parametrize("otherwise", ["cells[9] = 1, cells[1 << 22] = 1", "abort()",
                                       "for (volatile bool hung = true; hung;) {}"],
                         ids=["differs", "crashes", "hangs"])
def test_stored_bytes_stand_behind_a_step_0_that_comes_out_otherwise(tmp_path, otherwise):
    shop = Workshop(tmp_path)
    game = shop.build(world(f"""
        std::vector<unsigned long> cells = [] {{
          std::vector<unsigned long> cells(10 << 20);
          for (unsigned long n = 1; auto& cell : cells) cell = n = n * 6364136223846793005 + 1;
          if (tickrec::OutsideWorld outside; !getenv("LIVE")) {otherwise};
          return cells;
        }}();""", "cells[n] += cells[1 << 22];", headers=["cstdlib", "vector"]))
    shop.env["LIVE"] = "1"
    file = shop.play(game, 300, lead=50)
    assert shop.json("rerun", file)["verdict"] == "identical"
    assert shop.json("inspect", file, "cells[9]")["verified"]


def test_a_worker_verifies_the_stored_bytes(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    press(cluster, "--world-mb", 80)
    wait_until(lambda: served(cluster) > 35 * MB, "the whole world is fetched")


@several_cores
@pytest.mark.parametrize("pattern", ["clustered", "drifting"])
def test_a_window_is_played_in_parts_that_follow_it_into_a_file_and_back(make_cluster, tmp_path,
                                                                         pattern):
    cluster = make_cluster(recorders=3, gateways=1)
    room, mark = press(cluster, "--world-mb", 20, "--step-cpu-ms", 5, "--dirty-pattern", pattern)
    file = tmp_path / "mark.tickrec"
    splits = wait_until(lambda: rerun(cluster, room, mark)["split_steps"], "it has split points")
    # One holder has them, and a look-up waits as little as 15 ms for all but the first.
    for step in splits:
        part = mark, "--from", step, "--to", step + 20
        wait_until(lambda: rerun(cluster, room, *part)["checkpoint_step"] == step, "it is used")

    def hashed_anew():
        report = rerun(cluster, room, mark, "--full-hash")
        assert report["full_hash"] == report["hashes"][-1]
        return report["split_steps"] == splits
    wait_until(hashed_anew, "--full-hash is split too")

    def exported_splits():
        cluster.tickrec("export", mark, "-o", file)
        return rerun(cluster, room, file)["split_steps"]
    assert wait_until(exported_splits, "an export has them") == splits
    imported = cluster.json("import", file)["mark"]
    wait_until(lambda: rerun(cluster, room, imported)["split_steps"] == splits, "so has its import")


@several_cores
def test_a_heavy_rooms_points_are_striped_and_its_mark_needs_no_stripe(make_cluster, tmp_path):
    cluster = make_cluster(recorders=6, gateways=1, workers=2, budget="1GB")
    room, mark = press(cluster, "--world-mb", 20, "--step-cpu-ms", 5, "--dirty-kb-per-step", 120,
                       "--dirty-pattern", "scattered")
    assert re.search(r'"split points sent".* held=true', room.log.read_text())
    splits = wait_until(lambda: rerun(cluster, room, mark)["split_steps"], "it has split points")
    last_part = mark, "--from", splits[-1]
    wait_until(lambda: rerun(cluster, room, *last_part)["checkpoint_step"] == splits[-1],
               "the last point is used")
    rerun(cluster, room, mark, "--workers")
    cluster.tickrec("export", mark, "-o", tmp_path / "mark.tickrec")
    assert not rerun(cluster, room, tmp_path / "mark.tickrec")["split_steps"]

    holders = room.events("answer")[0]["holders"]
    frozen, dead, _ = (recorder for recorder in cluster.recorders if recorder.listen not in holders)
    for recorder, fault in (frozen, signal.SIGSTOP), (dead, signal.SIGKILL):
        recorder.signal(fault)
        assert rerun(cluster, room, *last_part)["checkpoint_step"] < splits[0]
        rerun(cluster, room, mark, "--workers")
        frozen.signal(signal.SIGCONT)
    assert not rerun(cluster, room, mark)["split_steps"]


@several_cores
def test_a_mark_needs_none_of_its_split_points(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    room, mark = press(cluster, "--world-mb", 20, "--step-cpu-ms", 5)
    splits = wait_until(lambda: rerun(cluster, room, mark)["split_steps"], "it has split points")
    unsplit = 0
    for recorder in cluster.recorders:
        recorder.signal(signal.SIGSTOP)
        unsplit += not rerun(cluster, room, mark)["split_steps"]
        rerun(cluster, room, mark, "--from", splits[-1])
        recorder.signal(signal.SIGCONT)
    assert unsplit > 0
