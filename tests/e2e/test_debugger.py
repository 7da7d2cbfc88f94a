"""gdb attaches to a running room that has write marks, and works as on any program."""
import re
import signal

import pytest

from harness import BUILD, clean_environment, run, wait_until
from recordings import expect_exact, newest_step, wait_for_step

BRAWL = BUILD / "games/brawl/brawl.so"
MARKED_COPY = re.compile(r"^2a5e\w+-\w+ r-xp 00000000 00:00 0", re.MULTILINE)
PLACES = ["brawl::World::step", "brawl::Field::advance", "cpSpaceStep"]
HITS_IN_A_STEP = "123333"


def has_marks(room):
    with open(f"/proc/{room.process.pid}/maps") as maps:
        return MARKED_COPY.search(maps.read())


def debug(room, folder, *commands):
    """Returns what gdb printed, or skips the test where attaching is not allowed."""
    done = run("gdb", "-nx", "-batch", "-p", room.process.pid, *[f"-ex={c}" for c in commands],
               env=clean_environment(folder), code=None)
    if "ptrace: Operation not permitted" in done.stderr:
        pytest.skip("this machine lets no debugger attach")
    assert done.returncode == 0, done.stderr
    return done.stdout


# A paced room is nearly always between steps, and an unpaced one within a step.
@pytest.mark.parametrize("pace", [(), ("--unpaced",)], ids=["between_steps", "in_a_step"])
@pytest.mark.parametrize("attempt", range(3))
def test_breakpoints_are_hit_and_the_room_reruns_exactly(shared_cluster, tmp_path, pace, attempt):
    room = shared_cluster.room("--game", BRAWL, "--players", 64, "--seed", attempt,
                               "--lead-steps", 10, *pace)
    wait_for_step(room, 20)
    assert has_marks(room)

    printed = debug(room, tmp_path, *[f"break {place}" for place in PLACES],
                    *["continue"] * 9, "backtrace", "next", "finish", "detach")
    hits = re.findall(r"hit Breakpoint (\d)", printed)[:9]
    assert "received signal" not in printed
    assert "".join(hits) in HITS_IN_A_STEP * 3 and len(hits) == 9, printed
    assert re.search(r"#\d .* in tickrec_enter", printed)

    wait_for_step(room, newest_step(room) + 20)
    room.signal(signal.SIGUSR2)
    answer = wait_until(lambda: room.events("answer"), "the press is answered")[0]
    assert room.stop() == 0
    expect_exact(shared_cluster, room, answer["mark"])


def test_a_breakpoint_is_hit_in_the_step_whose_parallel_loop_was_stopped(shared_cluster, tmp_path):
    room = shared_cluster.spawn("scripted-server", BUILD / "tests/jobs/crew_waiting.so", "play", 20,
                                "press", "ann", "note", TICKREC_JOB_THREADS="2")
    room.wait_for("waiting")
    assert has_marks(room)
    printed = debug(room, tmp_path, "break crew::after_waiting", "set var crew::is_released = 1",
                    "continue", "delete", "next", "detach")
    assert "hit Breakpoint 1" in printed
    room.wait_for("answer")
