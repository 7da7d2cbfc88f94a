"""On a shared core, what records a room gives way to its steps."""
import os
from pathlib import Path

from harness import wait_until
from recordings import wait_for_step


def niceness(pid):
    """Of the process's most favoured thread."""
    threads = Path(f"/proc/{pid}/task").iterdir()
    return min(os.getpriority(os.PRIO_PROCESS, int(thread.name)) for thread in threads)


def test_uplinks_and_recorders_are_nicer_than_a_room(shared_cluster):
    room = shared_cluster.room()
    wait_for_step(room, 1)
    own = niceness(room.process.pid)
    uplink = wait_until(room.children, "the room has an uplink")[0]
    wait_until(lambda: niceness(uplink) == min(own + 8, 19), "the uplink gives way")

    recorder = shared_cluster.recorders[0].process.pid
    assert niceness(recorder) == min(own + 5, 19)
    room.stop()
