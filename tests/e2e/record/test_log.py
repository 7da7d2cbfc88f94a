"""What is recorded is what is re-run, from any checkpoint, and a log that is wrong is refused."""
import json
import re
import subprocess

import pytest

from duel import Desk
from harness import BIN, BUILD, REFUSED, clean_environment, run
from recordings import expect_exact, session_of, wait_until_kept

INPUT, JOIN, LEAVE = range(3)


def record(cluster, *arguments, program="synthetic-room"):
    room = cluster.spawn(program, "--unpaced", "--players", 4, *arguments)
    assert room.wait() == 0
    wait_until_kept(cluster, session_of(room), room.events("ended")[0]["step"])
    return room


def keep_diary(cluster, steps, actions):
    room = cluster.spawn("diary-room", BUILD / "tests/log/diary.so", steps, *actions)
    assert room.wait() == 0
    return room.events()[0]


def read_diary(cluster, mark):
    assert cluster.json("rerun", mark)["verdict"] == "identical"
    return cluster.json("inspect", mark, "diary")["value"].split()


def test_every_checkpoint_agrees_with_a_rerun_from_step_0(shared_cluster):
    room = record(shared_cluster, "--steps", 4000, "--lead-steps", 100, "--mark", "700,2500,4000")
    session = session_of(room)
    whole = expect_exact(shared_cluster, room, session, "--from", 0, "--to", 4000)
    assert whole["checkpoint_step"] == 0

    checkpoints = [4001]
    while checkpoints[-1] > 0:
        report = expect_exact(shared_cluster, room, session, "--from", checkpoints[-1] - 1,
                              "--to", 4000)
        checkpoints.append(report["checkpoint_step"])
    assert len(checkpoints) > 3, "there are bases and shortcuts besides step 0"


def test_a_mark_one_step_after_a_checkpoint_keeps_its_whole_lead_up(shared_cluster):
    room = record(shared_cluster, "--steps", 1801, "--checkpoint-steps", 60, "--mark", 1801)
    answer = room.events("answer")[0]
    assert (answer["first_step"], answer["last_step"], answer["shortened"]) == (901, 1801, None)
    report = expect_exact(shared_cluster, room, answer["mark"])
    assert (report["first_step"], report["last_step"]) == (901, 1801)


def test_equal_inputs_in_one_step_all_replay(shared_cluster):
    actions = [f"35:{INPUT}:A", f"35:{INPUT}:A", f"35:{INPUT}:B"]
    assert read_diary(shared_cluster, keep_diary(shared_cluster, 40, actions)["mark"]) == actions


def test_a_join_and_a_leave_on_a_checkpoints_step_replay_once(shared_cluster):
    actions = [f"{step}:{kind}:ann" for step in (30, 31, 40) for kind in (JOIN, LEAVE)]
    mark = keep_diary(shared_cluster, 40, actions)["mark"]
    assert shared_cluster.json("rerun", mark)["checkpoint_step"] == 30
    assert read_diary(shared_cluster, mark) == actions


def test_a_lost_record_is_a_named_gap_and_later_marks_are_whole(shared_cluster):
    room = record(shared_cluster, "--steps", 600, "--lose-log-at", 200, "--lead-steps", 150,
                  "--mark", "300,600", program="synthetic-room-hooks")
    across, later = sorted(room.events("answer"), key=lambda answer: answer["step"])
    assert across["shortened"] and 200 < across["first_step"] <= 300
    assert (later["first_step"], later["shortened"]) == (450, None)
    expect_exact(shared_cluster, room, across["mark"])
    expect_exact(shared_cluster, room, later["mark"])

    refusal = shared_cluster.tickrec("rerun", session_of(room), "--from", 150, "--to", 250,
                                     code=REFUSED)
    assert "gap at step 200" in refusal.stderr


def test_find_does_not_skip_its_mark_for_a_later_gap(shared_cluster, tmp_path):
    room = record(shared_cluster, "--steps", 600, "--lose-log-at", 200, "--mark", "100,600",
                  program="synthetic-room-hooks")
    early = min(room.events("answer"), key=lambda answer: answer["step"])
    (check := tmp_path / "check.lua").write_text(
        "function check(_, step) expect(step.number ~= 90) end")
    refusal = shared_cluster.tickrec("find", early["mark"], "--to", 600, "--check", check,
                                     code=REFUSED)
    assert "gap at step 200" in refusal.stderr


@pytest.fixture(scope="module")
def recording(tmp_path_factory):
    folder = tmp_path_factory.mktemp("recording")
    run(BIN / "synthetic-room", "--folder", folder, "--unpaced", "--players", 4, "--steps", 100,
        env=clean_environment(folder))
    return next(folder.glob("*.tickrec"))


def rerun_tampered(recording, how, step, code):
    copy = recording.with_name(f"{how}-{step}.copy")
    with open(copy, "wb") as out:
        subprocess.run([BIN / "tamper-log", recording, how, str(step)], stdout=out, check=True)
    return run(BIN / "tickrec", "rerun", copy, "--from", 0, "--to", 100, "--json", code=code,
               env=clean_environment(recording.parent))


def test_an_untouched_copy_of_a_folders_log_reruns(recording):
    assert json.loads(rerun_tampered(recording, "keep", 45, 0).stdout)["verdict"] == "identical"


def test_a_step_with_no_live_hash_is_labelled_unverified(recording):
    report = json.loads(rerun_tampered(recording, "unhash", 45, 0).stdout)
    assert report["unverified_steps"] == [[45, 45]]
    text = run(BIN / "tickrec", "rerun", recording.with_name("unhash-45.copy"), "--from", 0,
               "--to", 100, env=clean_environment(recording.parent)).stdout
    assert "all 100 hashes match" in text
    assert "Unverified: the live room has no hash of step 45." in text


def test_steps_past_the_end_are_not_called_a_gap(recording):
    refusal = run(BIN / "tickrec", "rerun", recording, "--to", 200, code=REFUSED,
                  env=clean_environment(recording.parent)).stderr
    assert "only as far as step 100" in refusal and "gap" not in refusal


@pytest.mark.parametrize("step", [30, 45, 59])
@pytest.mark.parametrize("how", ["remove", "repeat", "swap"])
def test_a_log_with_one_wrong_record_is_refused(recording, how, step):
    refusal = rerun_tampered(recording, how, step, REFUSED)
    assert re.search(r"(the log of|gap at) steps? \d", refusal.stderr)


def test_history_and_find_label_a_step_with_no_live_hash(recording):
    rerun_tampered(recording, "unhash", 45, 0)
    desk, copy = Desk(recording.parent), recording.with_name("unhash-45.copy")
    check = desk.write("check.lua", "function check(world) expect(world.steps <= 100) end")
    for command in (["history", copy, "steps"], ["find", copy, "--check", check]):
        assert desk.json(*command)["unverified_steps"] == [[45, 45]]
        assert "Unverified: the live room has no hash of step 45." in desk.tickrec(*command).stdout
    changes = desk.json("history", copy, "steps")["changes"]
    assert [change["step"] for change in changes if not change["verified"]] == [45]
    assert "step 45 (unverified): 45" in desk.tickrec("history", copy, "steps").stdout
