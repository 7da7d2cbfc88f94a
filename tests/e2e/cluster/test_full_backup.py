"""A backup whose disk is full."""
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
