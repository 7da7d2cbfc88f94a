"""gdb attaches to a running room that has write marks, and works as on any program."""
import os
import re
import signal
from pathlib import Path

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
    """Returns what gdb printed once attached, or skips the test where that is not allowed."""
    done = run("gdb", "-nx", "-batch", "-p", room.process.pid, r"-ex=echo ATTACHED\n",
               *[f"-ex={c}" for c in commands], env=clean_environment(folder), code=None)
    if "ptrace: Operation not permitted" in done.stderr:
        pytest.skip("this machine lets no debugger attach")
    assert done.returncode == 0, done.stderr
    attaching, attached = done.stdout.split("ATTACHED\n")
    # The kernel stops a program for gdb at whichever signal it takes next. If that is the timer's,
    # gdb names it, as it does for any program with a timer, and passes it on.
    assert set(re.findall(r"received signal (\w+)", attaching)) <= {"SIGVTALRM"}
    return attached


# A paced room is nearly always between steps, and an unpaced one within a step.
@pytest.mark.parametrize("pace", [(), ("--unpaced",)], ids=["between_steps", "in_a_step"])
@pytest.mark.parametrize("attempt", range(3))
def test_breakpoints_are_hit_and_the_room_reruns_exactly(shared_cluster, tmp_path, pace, attempt):
    room = shared_cluster.room("--game", BRAWL, "--players", 64, "--seed", attempt,
                               "--lead-steps", 10, "--await-hashes", *pace)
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


# The timer's signal is blocked in its handler, and nowhere else.
STOP_AS_THE_HANDLER_SETS_ITS_TIMER = """
#include <dlfcn.h>
#include <signal.h>
#include <time.h>
static auto real = reinterpret_cast<decltype(&timer_settime)>(dlsym(RTLD_NEXT, "timer_settime"));
static bool has_stopped;
int timer_settime(timer_t timer, int flags, const itimerspec* times, itimerspec* old) noexcept {
  sigset_t blocked;
  sigprocmask(SIG_BLOCK, nullptr, &blocked);
  if (sigismember(&blocked, SIGVTALRM) && !has_stopped) has_stopped = true, raise(SIGSTOP);
  return real(timer, flags, times, old);
}
"""


@pytest.fixture
def stopper(tmp_path):
    run("g++", "-shared", "-fPIC", "-xc++", "-", "-o", tmp_path / "stop.so", env=os.environ,
        input=STOP_AS_THE_HANDLER_SETS_ITS_TIMER)
    return tmp_path / "stop.so"


def wait_until_stopped(room):
    status = Path(f"/proc/{room.process.pid}/status")
    wait_until(lambda: "(stopped)" in status.read_text(), "the room stops in the handler")


def test_a_debugger_that_attaches_in_the_timers_handler_is_noticed_before_the_game_goes_on(
        shared_cluster, tmp_path, stopper):
    room = shared_cluster.room("--game", BRAWL, "--players", 64, LD_PRELOAD=stopper)
    wait_until_stopped(room)
    printed = debug(room, tmp_path, "handle SIGCONT SIGSTOP nostop noprint nopass",
                    f"shell kill -CONT {room.process.pid}", "break __restore_rt", "continue",
                    "x/i &'brawl::World::step'", "detach")
    room.kill()
    assert "hit Breakpoint 1" in printed
    assert re.search(r"World4step\w*>:\s+(\w+)", printed)[1] != "jmp"


def is_outside_calls(thread):
    try:
        return (thread / "syscall").read_text().startswith("-1")
    except PermissionError:
        pytest.skip("this machine lets no debugger attach")


def test_a_job_thread_goes_on_only_once_the_original_code_is_back(serve, tmp_path, stopper):
    def stop_with_a_job_running():
        server = serve(game=BUILD / "tests/marks/gang.so",
                       before=f"export LD_PRELOAD={stopper} TICKREC_JOB_THREADS=2")
        server.begin_step("stores")
        wait_until_stopped(server)
        threads = list(Path(f"/proc/{server.process.pid}/task").iterdir())  # In gdb's order.
        for number, thread in enumerate(threads, 1):
            if (thread / "comm").read_text() == "tickrec-jobs\n" and is_outside_calls(thread):
                return server, number
        server.process.kill()

    server, number = wait_until(stop_with_a_job_running, "a job thread is stopped in its job")
    printed = debug(server, tmp_path, "handle SIGCONT SIGSTOP nostop noprint nopass",
                    f"shell kill -CONT {server.process.pid}", f"thread {number}",
                    "set scheduler-locking on", "break __restore_rt", "break tickrec_fail",
                    "continue", "x/i &'gang::sow'", "detach")
    assert "hit Breakpoint 1" in printed  # As its handler returns.
    assert re.search(r"3sow\w*>:\s+(\w+)", printed)[1] != "jmp"


def test_a_room_that_is_stopped_in_a_loop_of_short_calls_goes_on(serve, tmp_path, stopper):
    server = serve(game=BUILD / "tests/marks/gang.so",
                   before=f"export LD_PRELOAD={stopper} TICKREC_JOB_THREADS=4")
    server.begin_step("calls")
    server.tell("act", "calls")  # In case little of that step is left.
    server.tell("play", 1)
    wait_until_stopped(server)
    printed = debug(server, tmp_path, "handle SIGCONT SIGSTOP nostop noprint nopass",
                    f"shell kill -CONT {server.process.pid}", "break gang::stir", "break gang::sow",
                    *["continue"] * 20, "delete", "detach")
    assert printed.count("hit Breakpoint") == 20 and "received signal" not in printed
    assert [server.process.stdout.readline() for _ in range(3)] == [b"ok\n"] * 3


def test_breakpoints_outlast_the_step_whose_parallel_loop_was_stopped(serve, tmp_path, stopper):
    server = serve(game=BUILD / "tests/marks/gang.so",
                   before=f"export LD_PRELOAD={stopper} TICKREC_JOB_THREADS=4")
    server.begin_step("calls")
    server.tell("act", "stores")
    server.tell("play", 1)
    server.process.stdin.close()  # So a room that misses its breakpoint ends.
    wait_until_stopped(server)
    printed = debug(server, tmp_path, "handle SIGCONT SIGSTOP nostop noprint nopass",
                    f"shell kill -CONT {server.process.pid}", "break gang::outlast_marks",
                    "continue", "delete", "detach")
    assert "hit Breakpoint 1" in printed
