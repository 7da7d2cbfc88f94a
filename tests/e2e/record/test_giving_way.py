"""On a shared core, what records a room gives way to its steps."""
import contextlib
import os
from pathlib import Path

import pytest
from harness import wait_until
from recordings import wait_for_step


def niceness(pid):
    """Of the process's most favoured thread."""
    found = []
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):  # That thread has just ended.
            found.append(os.getpriority(os.PRIO_PROCESS, int(thread.name)))
    return min(found)


def test_uplinks_and_recorders_are_nicer_than_a_room(shared_cluster):
    room = shared_cluster.room()
    wait_for_step(room, 1)
    own = niceness(room.process.pid)
    uplink = wait_until(room.children, "the room has an uplink")[0]
    wait_until(lambda: niceness(uplink) == min(own + 8, 19), "the uplink gives way")

    recorder = shared_cluster.recorders[0].process.pid
    assert niceness(recorder) == min(own + 5, 19)
    room.stop()


needs_sessions = pytest.mark.skipif(not Path("/proc/self/autogroup").exists(),
                                    reason="this kernel gives sessions no niceness")


@needs_sessions
def test_a_quiet_recorders_session_has_the_priority_of_steps(make_cluster):
    recorder = make_cluster(recorders=1).recorders[0].process.pid
    assert os.getsid(recorder) == recorder
    group = Path(f"/proc/{recorder}/autogroup")
    wait_until(lambda: int(group.read_text().split()[-1]) == max(0, niceness(recorder) - 5),
               "its session is raised")


@needs_sessions
def test_an_uplinks_session_is_nice_except_while_a_press_waits(make_cluster):
    cluster = make_cluster(recorders=3)
    cluster.recorders[0].kill()
    room = cluster.room("--players", 2, "--mark", 30)
    uplink = wait_until(room.children, "the room has an uplink")[0]
    usual = min(niceness(room.process.pid) + 8, 19)

    def session_niceness():
        return int(Path(f"/proc/{uplink}/autogroup").read_text().split()[-1])
    wait_until(lambda: session_niceness() == max(0, usual - 6), "a press raises its session")
    assert os.getsid(uplink) == uplink
    cluster.recorders[0].start()
    room.wait_for("answer")
    wait_until(lambda: session_niceness() == usual, "the session gives way")
    room.stop()
