"""A backup whose disk is full."""
import os

import pytest

from harness import COULD_NOT_RUN, run
from recordings import Recorded


@pytest.fixture
def small_disk(tmp_path):
    disk = tmp_path / "disk"
    disk.mkdir()
    if run("mount", "-t", "tmpfs", "-o", "size=64M", "none", disk, env=None, code=None).returncode:
        pytest.skip("it needs the right to mount")
    yield disk
    run("umount", "-l", disk, env=None)


@pytest.fixture
def ext4_disk(tmp_path):
    disk, image = tmp_path / "disk", tmp_path / "image"
    disk.mkdir()
    script = '/sbin/mkfs.ext4 -q -b 4096 -m 0 "$0" 32M && mount -o loop "$0" "$1"'
    if run("sh", "-c", script, image, disk, env=None, code=None).returncode:
        pytest.skip("it needs the right to mount")
    yield disk
    run("umount", "-l", disk, env=None)


def test_pruning_needs_no_room_to_set_a_mark_aside(make_cluster, ext4_disk):
    cluster = make_cluster(recorders=3, gateways=1)
    cluster.wait_for_ledger()
    session = Recorded(cluster, steps=60, more=["--world-mb", 2]).session
    live, released = (cluster.json("mark", session, "--step", step)["id"] for step in (40, 50))
    folder = ext4_disk / "backup"
    cluster.tickrec("backup", folder)
    run("fallocate", "-l", "32M", ext4_disk / "other", env=None, code=1)
    with pytest.raises(OSError, match="No space"):
        for number in range(10000):  # These names are as long as a mark's.
            os.link(ext4_disk / "other", folder / f"released/{number:0{len(live)}}.nothing")
    cluster.tickrec("release", released)
    report = cluster.json("backup", folder, "--prune")
    assert (report["released"], report["pruned"], report["marks"]) == (1, 1, 1)
    cluster.tickrec("rerun", folder / f"marks/{live}.tickrec")


def test_pruning_makes_room_for_the_live_marks(make_cluster, small_disk):
    cluster = make_cluster(recorders=3, gateways=1)
    cluster.wait_for_ledger()

    def mark_of(seed, megabytes):
        session = Recorded(cluster, steps=60, more=["--seed", seed, "--world-mb", megabytes,
                                                    "--unique-percent", 100]).session
        return cluster.json("mark", session, "--step", 50)["id"]

    folder, released = small_disk / "backup", mark_of(1, 8)
    cluster.tickrec("backup", folder)
    run("cp", "/dev/zero", small_disk / "other", env=None, code=1)
    live = mark_of(2, 2)
    cluster.tickrec("release", released)
    assert "No space" in cluster.tickrec("backup", folder, code=COULD_NOT_RUN).stderr
    assert cluster.json("backup", folder, "--prune")["pruned"] == 1
    cluster.tickrec("rerun", next(folder.rglob(f"{live}.tickrec")))
