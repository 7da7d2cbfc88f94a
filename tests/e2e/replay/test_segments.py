"""A long re-run plays from several checkpoints at once, and answers as it does on one core."""
import json
import os

import pytest
from harness import BIN, CHECK_FAILED, OK, clean_environment, run

STEPS = 2000
CHECK = """
local sum, seen = 0, 0
function check(world, step)
  sum, seen = (sum * 31 + world.records[7].words[0] %% 1000 + #step.messages) %% 1000003, seen + 1
  expect(world.steps ~= %d, "%%d steps, sum %%d", seen, sum)
end
"""

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")


def record(folder, *more):
    done = run(BIN / "synthetic-room-hooks", f"--folder={folder}", "--unpaced", "--players=4",
               f"--steps={STEPS}", "--checkpoint-steps=200", *more, env=clean_environment(folder),
               code=None)
    events = [json.loads(line) for line in done.stdout.splitlines()]
    return next(folder.glob("*.tickrec")), [e["hash"] for e in events if e["event"] == "step"]


def both_ways(command, recording, *words, code=OK):
    """The answer, which must be the same on one core, and whether it used more game processes."""
    def answer(*prefix):
        log = recording.parent / "started"
        done = run("strace", "-f", "--seccomp-bpf", "-e", "trace=execve", "-o", log, *prefix,
                   BIN / "tickrec", command, recording, "--from=0", *words, "--json",
                   env=clean_environment(recording.parent), code=code)
        how = {"times_ms": None, "split_steps": None}
        return {**json.loads(done.stdout), **how}, log.read_text().count('"player"')
    (alone, one), (together, many) = answer("taskset", "-c", min(os.sched_getaffinity(0))), answer()
    assert together == alone
    assert one == 1 < many
    return together


def test_every_step_is_played_and_has_its_live_hash(tmp_path):
    recording, hashes = record(tmp_path)
    assert both_ways("rerun", recording, "--hashes")["hashes"][-STEPS:] == hashes[-STEPS:]


@pytest.mark.parametrize("step", [50, 600, 601, STEPS])
def test_a_check_that_keeps_state_sees_every_step_in_order(tmp_path, step):
    recording, _ = record(tmp_path)
    (tmp_path / "check.lua").write_text(CHECK % step)
    found = both_ways("find", recording, "--check", tmp_path / "check.lua", code=CHECK_FAILED)
    assert found["step"] == step
    assert f"{step + 1} steps" in found["original"]["check"]["message"]


def test_history_goes_through_an_unhashed_checkpoint(tmp_path):
    recording, _ = record(tmp_path, "--lose-hash-at=600")
    history = both_ways("history", recording, "worked")
    assert history["unverified_steps"] == [[600, 600]]
    assert len(history["changes"]) == STEPS + 1


def test_a_recorded_crash_comes_in_its_own_step(tmp_path):
    recording, _ = record(tmp_path, "--crash-at=1790")
    assert both_ways("rerun", recording)["original"]["stop"]["step"] == 1790
