"""Re-runs, patched re-runs and looking at hidden state, from a room's own file."""
import os
import pty
import subprocess

import pytest

from duel import Desk, build, read_output
from harness import BIN, BUILD, COULD_NOT_RUN, DIFFERS, OK, REFUSED, run


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    return Desk(tmp_path_factory.mktemp("desk"))


@pytest.fixture(scope="module")
def room(desk):
    return desk.record()


@pytest.mark.parametrize("flags, first, last", [
    ([], 100, 200), (["--from", 0], 0, 200), (["--to", 150], 100, 150), (["--to", 40], 40, 40),
    (["--step", 61], 61, 61), (["--from", 7, "--to", 95], 7, 95)])
def test_any_steps_rerun_to_the_live_hashes(desk, room, flags, first, last):
    report = desk.json("rerun", room.file, *flags, "--hashes", "--full-hash")
    assert report["hashes"] == [room.hashes[step] for step in range(first, last + 1)]
    assert report["full_hash"] == room.hashes[last]


def test_the_times_cover_the_whole_command(desk, room):
    times = desk.json("rerun", room.file)["times_ms"]
    total = times.pop("total")
    assert {"start", "locate", "restore", "catch_up", "play", "finish"} <= set(times)
    assert sum(times.values()) == pytest.approx(total, abs=0.01)


def test_steps_that_were_never_run_are_refused(desk, room):
    assert "201" in desk.tickrec("rerun", room.file, "--to", 230, code=REFUSED).stderr
    desk.tickrec("rerun", room.file, "--from", 9, "--to", 8, code=COULD_NOT_RUN)


@pytest.mark.parametrize("start", [0, 100, 111])
def test_a_patch_is_reported_at_its_first_step_with_both_values(desk, room, start):
    report = desk.json("rerun", room.file, "--build", build("fixed"), "--from", start, code=DIFFERS)
    assert report["first_difference"]["step"] == 112
    assert report["first_difference"]["fields"] == [
        {"path": "fighters[2].shield_steps", "original": "-1", "patched": "0"}]


@pytest.mark.parametrize("flags", [["--to", 111], ["--from", 112], ["--from", 0, "--to", 50]])
def test_a_patch_that_changes_nothing_in_the_steps_makes_no_difference(desk, room, flags):
    assert "No difference" in desk.tickrec("rerun", room.file, "--build", build("fixed"),
                                           *flags).stdout


@pytest.mark.parametrize("variant", ["fixed", "talkative", "crashing"])
def test_the_original_plays_on_exactly_from_where_a_patch_leaves_it(desk, room, variant):
    report = desk.json("rerun", room.file, "--build", build(variant), "--hashes", code=DIFFERS)
    assert report["hashes"] == [room.hashes[step] for step in range(100, 201)]


def test_a_game_with_state_outside_its_world_can_still_be_patched_from_step_0(desk):
    report = desk.json("rerun", desk.record("leaky").file, "--build", build("fixed"), "--from", 0,
                       code=DIFFERS)
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 112)


def test_a_patch_plays_a_lone_step_itself(desk, room):
    report = desk.json("rerun", room.file, "--build", build("fixed"), "--step", 112, code=DIFFERS)
    assert report["first_difference"]["step"] == 112


def test_a_patch_that_changes_only_a_message_differs(desk, room):
    report = desk.json("rerun", room.file, "--build", build("talkative"), code=DIFFERS)
    assert report["first_difference"]["step"] == 150
    assert "hello" in report["first_difference"]["fields"][0]["patched"]


@pytest.mark.parametrize("variant, kind, word", [
    ("crashing", "crashed", "signal 11"), ("looping", "hung", "still in"),
    ("greedy", "crashed", "no memory")])
def test_a_patch_that_stops_is_reported_with_its_step(desk, room, variant, kind, word):
    report = desk.json("rerun", room.file, "--build", build(variant), "--step-timeout", "5s",
                       code=DIFFERS)
    stop = report["patched"]["stop"]
    assert (report["verdict"], stop["kind"], stop["step"]) == ("crashed", kind, 150)
    assert word in stop["how"]


def test_a_build_reaches_no_file_socket_process_or_setting(tmp_path):
    desk = Desk(tmp_path)
    secret = desk.write("secret", "for the engineer alone")
    room = desk.record(str(secret))
    desk.env["TICKREC_CONFIG"] = str(secret)
    desk.env["TICKREC_ALLOW_IMPORTS"] = "syscall,socket"  # Or there would be no verdict.
    report = desk.json("rerun", room.file, "--build", build("prying"), code=DIFFERS)
    assert report["first_difference"]["fields"] == [
        {"path": "luck", "original": "0", "patched": "34"}]  # A new file seems to open.
    assert not (tmp_path / "secret.new").exists()


@pytest.mark.parametrize("start", [0, 100])
def test_another_game_is_no_patch(desk, room, start):
    done = desk.tickrec("rerun", room.file, "--from", start, "--build",
                        BUILD / "tests/log/diary.so", code=COULD_NOT_RUN)
    assert "'diary'" in done.stderr and "'duel'" in done.stderr


def test_an_option_that_would_be_ignored_is_an_error(desk, room):
    check = desk.write("check.lua", "function check() end")
    assert "--check" in desk.tickrec("rerun", room.file, "--serve", "--check", check, "--", "true",
                                     code=COULD_NOT_RUN).stderr
    assert "--mark" in desk.tickrec("rerun", "3fa9", "--mark", "3f", code=COULD_NOT_RUN).stderr


def test_a_file_that_is_no_game_is_refused_by_name(desk, room):
    done = desk.tickrec("rerun", room.file, "--build", desk.write("notes.so", "hello"),
                        code=COULD_NOT_RUN)
    assert "notes.so" in done.stderr


@pytest.mark.parametrize("flags", [[], ["--build", build("fixed"), "--from", 113]])
def test_a_build_that_is_not_deterministic_is_blamed_and_not_the_patch(desk, flags):
    room = desk.record("nondeterministic")
    report = desk.json("rerun", room.file, *flags, code=DIFFERS)
    assert (report["verdict"], report["original"]["stop"]["step"]) == ("diverged", 120)
    assert [field["path"] for field in report["difference_from_live"]["fields"]] == ["luck"]
    assert "not deterministic" in desk.tickrec("rerun", room.file, *flags, code=DIFFERS).stdout


def test_a_divergence_before_the_window_is_found_at_its_own_step(desk):
    report = desk.json("rerun", desk.record("nondeterministic").file, "--from", 125, code=DIFFERS)
    assert report["original"]["stop"]["step"] == 120


def test_inspect_shows_state_actions_and_messages(desk, room):
    for step in (90, 110):  # The first has a checkpoint of its own.
        seen = desk.json("inspect", room.file, "--step", step, "hits[0].fighter")
        assert seen["value"] == 2
        assert [action["text"] for action in seen["actions"]] == ["hit 2"]
        assert [message["text"] for message in seen["messages"]] == [f"step {step}"]
    overview = desk.tickrec("inspect", room.file).stdout
    assert "shield_steps: -1" in overview and 'input from client 1: "hit 0"' in overview


@pytest.mark.parametrize("path, word", [("fighters[0].helth", "health"), ("fighters[9]", "200")])
def test_a_wrong_path_is_explained(desk, room, path, word):
    assert word in desk.tickrec("inspect", room.file, path, code=COULD_NOT_RUN).stderr


def test_history_lists_each_change_with_its_step(desk, room):
    changes = desk.json("history", room.file, "fighters[2].shield_steps")["changes"]
    assert [(c["step"], c["value"]) for c in changes] == [
        (100, 0), *zip(range(105, 113), range(20, -2, -3))]
    lines = desk.tickrec("history", room.file, "hits[0].fighter", "--to", 105).stdout.splitlines()
    assert lines == ["step 100: 0", "step 101: (absent)", "step 105: 1"]


def test_debug_stops_in_gdb_just_before_the_step_with_symbols(desk, room):
    commands = ["break duel::World::step", "continue", "print number",
                "print fighters._M_impl._M_start[2].shield_steps", "kill", "quit"]
    done = desk.tickrec("debug", room.file, "--step", 112, *[f"--ex={c}" for c in commands])
    assert "source revision" in done.stdout
    assert "$1 = 112" in done.stdout and "$2 = 2" in done.stdout


@pytest.mark.parametrize("setting", ["", "set non-stop on", "set language ada", "set radix 16",
                                     "set scheduler-locking on"])
@pytest.mark.parametrize("ending", [["quit"], ["kill", "shell sleep 0.5", "quit"]])
def test_debug_works_with_the_users_settings_and_ends_quietly(room, tmp_path, setting, ending):
    desk = Desk(tmp_path)
    desk.write(".gdbinit", setting + "\n")
    commands = ["set language auto", "break duel::World::step", "continue", "p/d number", *ending]
    done = desk.tickrec("debug", room.file, "--step", 112, *[f"--ex={c}" for c in commands])
    assert "Temporary breakpoint 1," in done.stdout and "$1 = 112" in done.stdout
    assert "tickrec:" not in done.stderr


def test_serve_replays_the_steps_in_the_games_own_server(desk, room):
    done = desk.tickrec("rerun", room.file, "--serve", "--trust", "--",
                        BIN / "duel-server", "", "", "")
    assert read_output(done.stdout).hashes == {s: room.hashes[s] for s in range(100, 201)}


def test_serve_can_play_a_patched_build(desk, room):
    done = desk.tickrec("rerun", room.file, "--serve", "--trust", "--build", build("fixed"), "--",
                        BIN / "duel-server", "", "", "")
    hashes = read_output(done.stdout).hashes
    assert list(hashes) == list(range(100, 201))
    assert hashes[200] != room.hashes[200]


@pytest.mark.parametrize("typed, serves", [(None, False), ("no\n", False), ("yes\n", True)])
def test_serve_asks_before_it_runs_a_files_build(desk, room, typed, serves):
    ran = desk.folder / f"ran-{serves}"
    keyboard, terminal = pty.openpty()
    os.write(keyboard, (typed or "yes\n").encode())
    done = run(BIN / "tickrec", "rerun", room.file, "--serve", "--", "touch", ran, env=desk.env,
               stdin=terminal if typed else subprocess.DEVNULL, code=OK if serves else REFUSED)
    os.close(keyboard)
    os.close(terminal)
    assert "outside the sandbox" in done.stderr and ran.exists() == serves
