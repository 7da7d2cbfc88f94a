"""tools/disturb pauses what a command starts, and changes nothing else."""
import os
import sys

from harness import SOURCE, run

DISTURB = SOURCE / "tools/disturb"
WATCH_A_FROZEN_CHILD = """
import os, signal, subprocess, time
def status(pid): return open(f"/proc/{pid}/status").read()
def wait_for(pid, traced):
    while ("TracerPid:\\t0" not in status(pid)) != traced: time.sleep(0.001)
awake, frozen = subprocess.Popen(["sleep", "500"]), subprocess.Popen(["sleep", "500"])
frozen.send_signal(signal.SIGSTOP)
os.waitpid(frozen.pid, os.WUNTRACED)
for child, state in (awake, "S (sleeping)"), (frozen, "T (stopped)"):
    wait_for(child.pid, True)
    while state not in status(child.pid): time.sleep(0.001)
    child.kill()
"""


def test_a_paused_process_goes_on_and_a_frozen_one_stays_frozen():
    run(DISTURB, "--gap=0.05", "--longest=0.1", sys.executable, "-c", WATCH_A_FROZEN_CHILD,
        env=os.environ)


def test_it_stops_at_the_first_failure_and_names_its_seed(tmp_path):
    done = run(DISTURB, "--seed=7", "--times=5", "sh", "-c", "echo >>runs; [ $(wc -l <runs) != 3 ]",
               env=os.environ, cwd=tmp_path, code=1)
    assert "--seed 9 exited with 1" in done.stderr
    assert (tmp_path / "runs").read_text() == "\n" * 3
