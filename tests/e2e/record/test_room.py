"""A room hashes every step and is never held up, whatever its machine allows or its uplink does."""
import json
import os
import re
import shutil
import signal
import sys
import tempfile
from pathlib import Path

import pytest

from harness import BIN, BUILD, SOURCE, Program, clean_environment, run, wait_until
from recordings import expect_exact, wait_for_step

PROFILE = SOURCE / "packaging/seccomp.json"
FALLBACK = "writes are not tracked"
UNMARKED = "env", "TICKREC_WRITE_MARKS=off"
PATTERNS = {"clustered": 16, "scattered": 100, "sweep": 1300}


@pytest.fixture
def public_folder():
    """Has a copy of the room's programs, which an unprivileged user can reach."""
    with tempfile.TemporaryDirectory() as name:
        for path in ("bin/tickrec", "bin/synthetic-room", "games/synthetic/synthetic.so"):
            shutil.copy(BUILD / path, name)
        os.chmod(name, 0o777)
        yield Path(name)


def record(folder, *launcher):
    """Returns the room's hashes and its standard error, once its recording has re-run exactly."""
    into = Path(tempfile.mkdtemp(dir=folder))
    into.chmod(0o777)
    env = clean_environment(into)
    done = run(*launcher, folder / "synthetic-room", "--game", folder / "synthetic.so",
               "--folder", into / "saved", "--world-mb", 5, "--round-s", 2, "--players", 4,
               "--steps", 100, "--unpaced", "--mark", 100, env=env, cwd=folder)
    [recording] = (into / "saved").glob("*.tickrec")
    run(BIN / "tickrec", "rerun", recording, env=clean_environment(folder))
    events = [json.loads(line) for line in done.stdout.splitlines()]
    hashes = [event["hash"] for event in events if event["event"] == "step"]
    assert len(hashes) == 101 and all(hashes)
    return hashes, re.sub(r'.*event="mark was slow".*\n', "", done.stderr)


def confined(profile):
    return sys.executable, SOURCE / "tests/e2e/support/confined.py", profile


@pytest.mark.parametrize("marks", [(), UNMARKED], ids=["marks", "faults"])
def test_the_seccomp_profile_takes_nothing_from_an_unprivileged_room(public_folder, marks):
    anything = public_folder / "anything.json"
    profile = json.loads(PROFILE.read_text())
    for rule in profile["syscalls"]:
        rule.pop("args", None)
    anything.write_text(json.dumps(profile))
    free_hashes, free_log = record(public_folder, *marks, *confined(anything))
    hashes, log = record(public_folder, *marks, *confined(PROFILE))
    assert hashes == free_hashes
    assert log.count(FALLBACK) == free_log.count(FALLBACK)
    assert "Function not implemented" not in log


@pytest.mark.parametrize("denied", ["userfaultfd", "perf_event_open"])
def test_a_room_that_may_not_track_says_so_once_and_hashes_the_same(public_folder, denied):
    profile = json.loads(PROFILE.read_text())
    profile["syscalls"] = [rule for rule in profile["syscalls"] if denied not in rule["names"]]
    stricter = public_folder / "stricter.json"
    stricter.write_text(json.dumps(profile))
    hashes, log = record(public_folder, *UNMARKED, *confined(stricter))
    assert log.count(FALLBACK) == 1
    assert hashes == record(public_folder, *UNMARKED)[0]
    assert (hashes, "") == record(public_folder, *confined(stricter))  # Marks need neither call.


@pytest.mark.parametrize("pattern", PATTERNS)
def test_a_world_of_odd_size_reruns_through_a_rewrite(shared_cluster, pattern):
    room = shared_cluster.room("--world-mb", 13.37, "--dirty-pattern", pattern,
                               "--dirty-kb-per-step", PATTERNS[pattern], "--round-s", 3,
                               "--steps", 130, "--unpaced", "--mark", 130, "--lead-steps", 60)
    expect_exact(shared_cluster, room, room.wait_for("answer")[0]["mark"])


def test_a_room_steps_on_beside_a_frozen_uplink_and_loses_nothing(shared_cluster):
    room = shared_cluster.room("--world-mb", 0.1, "--players", 64)
    wait_for_step(room, 1)
    uplink = wait_until(room.children, "the room has an uplink")[0]
    os.kill(uplink, signal.SIGSTOP)
    frozen_at = room.events("step")[-1]["step"]
    wait_for_step(room, frozen_at + 60)
    room.signal(signal.SIGUSR2)
    room.wait_for("press")
    assert not room.events("answer")

    os.kill(uplink, signal.SIGCONT)
    answer = room.wait_for("answer")[0]
    assert answer["first_step"] <= frozen_at and answer["last_step"] >= frozen_at + 60
    expect_exact(shared_cluster, room, answer["mark"])
    room.stop()


def test_show_has_the_time_that_recording_added(shared_cluster):
    room = shared_cluster.room("--steps", 60, "--unpaced", "--mark", 60)
    session = room.wait_for("started")[0]["session"]
    room.wait()

    def shown():
        return "added to a step" in shared_cluster.tickrec("show", session, code=None).stdout
    wait_until(shown, "the room's report is shown")


@pytest.mark.parametrize("child", ["leaves", "meddles", "lingers"])
def test_a_forked_child_leaves_the_recording_alone(tmp_path, child):
    env = clean_environment(tmp_path)
    arguments = [BIN / "forking-server", BUILD / "tests/rerun/duel_original.so", tmp_path, child]
    server = Program(tmp_path, "server", arguments, env).start()

    def rerun_of_mark():
        [recording] = wait_until(lambda: list(tmp_path.glob("*.tickrec")), "the file is there")
        done = run(BIN / "tickrec", "rerun", recording, "--json", env=env, code=None)
        report = json.loads(done.stdout)
        return report.get("mark") and report
    try:
        assert server.wait() == (-signal.SIGABRT if child == "lingers" else 0)
        report = wait_until(rerun_of_mark, "the press or the crash is marked")
    finally:
        server.kill()
    assert (report["verdict"], report["last_step"]) == ("identical", 100)
    assert server.log.read_text().count("a forked child cannot use") == 2 * (child == "meddles")
