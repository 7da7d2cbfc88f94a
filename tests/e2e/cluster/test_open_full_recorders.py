"""Known issues of a cluster in which one recorder is full."""
import contextlib

import pytest

from harness import Cluster, run, wait_until
from recordings import Recorded
from test_full_backup import small_disk  # noqa: F401

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_edits_leave_room_for_releases_on_a_full_disk_that_holds_little(
        tmp_path, small_disk):  # noqa: F811
    def fill():
        run("sh", "-c", "cat /dev/zero >> other", cwd=small_disk, env=None, code=1)

    with contextlib.closing(Cluster(tmp_path / "cluster", recorders=2, gateways=1)) as cluster:
        cluster.recorders.append(cluster.add("recorder", budget="50MB", data=small_disk / "data"))
        [mark] = Recorded(cluster.start(), 100, steps=200).marks
        first_file = min((small_disk / "data").glob("*.keeper"))
        for number in range(1000):
            fill()
            edit = cluster.tickrec("edit", mark, "--ticket", f"ASH-{number}", code=None)
            if "room only for releases" in edit.stderr:
                break
        with contextlib.suppress(AssertionError):
            wait_until(lambda: not first_file.exists(), "it has compacted")
        for flags in [[], ["--undo"]] * 20:
            fill()
            cluster.tickrec("release", *flags, mark)
