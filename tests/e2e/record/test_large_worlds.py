"""A world of over 256 MiB has larger cards, and is lent to its uplink for the first base."""
import contextlib
import os
import signal
from pathlib import Path

import pytest

from harness import PATIENCE_S, wait_until
from recordings import expect_exact


def has_keeper(room):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread has just ended.
        names = Path(f"/proc/{room.process.pid}/task").glob("*/comm")
        return any("keeper" in name.read_text() for name in names)


@pytest.mark.parametrize("fault", [None, signal.SIGKILL, signal.SIGSTOP])
def test_it_reruns_from_step_0_whatever_becomes_of_its_first_uplink(cluster, fault):
    room = cluster.room("--world-mb=280", "--dirty-pattern=scattered", "--unpaced", "--steps=60",
                        "--mark=60", f"--patience-s={PATIENCE_S}")
    if fault:
        wait_until(lambda: has_keeper(room), "the uplink has said hello")
        uplink, = room.children()
        os.kill(uplink, fault)
    if fault == signal.SIGSTOP:
        room.wait_for("started")
        os.kill(uplink, signal.SIGCONT)
    answer, = room.wait_for("answer")
    assert (answer["first_step"], answer["last_step"]) == (0, 60)
    expect_exact(cluster, room, answer["mark"])


def test_so_does_one_that_grows_so_large_as_it_plays(serve):
    server = serve()
    server.do("play", 5, 0, 0, "toil 10")
    server.step("toil 70000")
    server.do("play", 300, 0, 0, "toil 10")
    server.save()
    assert server.describe()["unlogged"] == 0
    server.expect_identical("--full-hash")


def test_its_press_is_saved_though_the_room_gives_up_waiting(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    for recorder in cluster.recorders:
        recorder.signal(signal.SIGSTOP)
    room = cluster.room("--world-mb=280", "--dirty-pattern=scattered", "--unpaced", "--steps=60",
                        "--mark=60", "--await-hashes", "--patience-s=1")
    assert not room.wait_for("ended")[0]["all_saved"]
    room.wait()
    for recorder in cluster.recorders:
        recorder.signal(signal.SIGCONT)

    def saved():
        cluster.spawn("tickrec", "uplink", "--send-unsent").wait()
        return [mark for mark in cluster.json("marks")["marks"] if len(mark["holders"]) >= 3]
    [mark] = wait_until(saved, "the mark is saved")
    expect_exact(cluster, room, mark["id"])
