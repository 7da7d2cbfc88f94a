"""Rooms, uplinks, recorders and gateways fail, and recording and F8 go on."""
import os
import re
import shutil
import signal
import subprocess

import pytest

from harness import BIN, SOURCE, clean_environment, run, wait_until, Program
from obedient import room_environment
from recordings import (expect_exact, holders_of, newest_step, session_of, wait_for_step,
                        wait_until_kept)


def play(cluster, *arguments, **environment):
    return cluster.room("--players", 8, "--lead-steps", 60, *arguments, **environment)


def expect_saved(cluster, room, answer):
    assert answer.get("mark"), answer
    assert len(set(answer["holders"])) >= 3
    report = expect_exact(cluster, room, answer["mark"])
    assert (report["first_step"], report["last_step"]) == (answer["first_step"],
                                                           answer["last_step"])


def expect_no_gap(cluster, room, last):
    wait_until_kept(cluster, session_of(room), last)
    wait_until(lambda: cluster.tickrec("rerun", session_of(room), "--from", 0, "--to", last,
                                       code=None).returncode == 0, "the whole session re-runs")


def kill_uplink(room):
    pid = wait_until(room.children, "the room has an uplink")[0]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: pid not in room.children(), "the room has noticed")


def failure_mark(cluster, origin):
    def listed():
        return [mark for mark in cluster.json("marks")["marks"] if mark["origin"] == origin]
    return wait_until(listed, f"a {origin} is marked")[0]


def test_a_mark_reruns_after_its_room_and_two_holders_are_killed(cluster):
    room = play(cluster, "--mark", 90)
    wait_for_step(room, 90)  # The room may print that hash after the answer.
    answer = room.wait_for("answer")[0]
    for program in [room, *holders_of(cluster, answer)[:2]]:
        program.kill()
    expect_saved(cluster, room, answer)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["dies", "freezes"])
def test_a_room_moves_on_when_a_recorder(cluster, fault):
    room = play(cluster, "--steps", 210, "--mark", "30,120,210")
    failed = holders_of(cluster, room.wait_for("answer")[0])[:2]
    for recorder in failed:
        recorder.signal(fault)
    for answer in room.wait_for("answer", 3):
        expect_saved(cluster, room, answer)
    assert not set(holders_of(cluster, room.events("answer")[-1])) & set(failed)
    expect_no_gap(cluster, room, 210)


def test_a_press_stays_pending_until_three_recorders_are_back(make_cluster):
    cluster = make_cluster(recorders=3)
    cluster.recorders[0].kill()
    room = play(cluster, "--mark", 30)
    wait_for_step(room, 150)
    assert not room.events("answer")
    cluster.recorders[0].start()
    expect_saved(cluster, room, room.wait_for("answer")[0])
    expect_no_gap(cluster, room, 150)


def test_a_press_stays_pending_when_a_recorder_of_the_stream_dies_with_no_spare(make_cluster):
    cluster = make_cluster(recorders=3)
    room = cluster.room("--mark", 10)
    expect_saved(cluster, room, room.wait_for("answer")[0])
    cluster.recorders[0].kill()
    port = room.wait_for("started")[0]["port"]
    with subprocess.Popen([BIN / "synthetic-bots", "--port", str(port), "--players", "2"],
                          env=cluster.env, text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.DEVNULL) as bots:
        print("press 2 0 2", file=bots.stdin, flush=True)
        room.wait_for("press")
        later = newest_step(room) + 90
        wait_for_step(room, later)
        assert len(room.events("answer")) == 1
        cluster.recorders[0].start()
        expect_saved(cluster, room, room.wait_for("answer", 2)[1])
    expect_no_gap(cluster, room, later)


def test_an_uplink_that_keeps_crashing_loses_and_repeats_nothing(cluster):
    presses = range(10, 241, 10)
    room = play(cluster, "--mark", ",".join(map(str, presses)))
    for step in presses[::3]:
        wait_for_step(room, step)
        kill_uplink(room)
    answers = room.wait_for("answer", len(presses))
    for answer in answers:
        expect_saved(cluster, room, answer)
    expect_no_gap(cluster, room, 240)
    marks = {answer["mark"] for answer in answers}
    wait_until(lambda: {mark["id"] for mark in cluster.json("marks")["marks"]} == marks,
               "each press is listed as one mark")


@pytest.mark.parametrize("named", ["by_path", "on_PATH"])
@pytest.mark.parametrize("old_one", ["deleted", "kept"])
def test_a_room_keeps_its_uplink_when_tickrec_is_replaced(cluster, tmp_path, named, old_one):
    program = shutil.copy(BIN / "tickrec", tmp_path)
    room = play(cluster, TICKREC_PROGRAM=program if named == "by_path" else "tickrec",
                PATH=str(tmp_path))
    wait_for_step(room, 1)
    if old_one == "kept":
        os.rename(program, tmp_path / "tickrec.old")
    os.replace(shutil.copy("/bin/false", tmp_path), program)
    kill_uplink(room)
    room.signal(signal.SIGUSR2)
    expect_saved(cluster, room, room.wait_for("answer")[0])


def test_a_press_on_the_last_step_is_saved_as_the_room_exits(cluster):
    room = play(cluster, "--steps", 45, "--mark", 45)
    assert room.wait() == 0
    assert room.events("answer")[0]["step"] == 45
    expect_saved(cluster, room, room.events("answer")[0])


def test_a_crash_is_marked_and_its_rerun_crashes_in_the_same_step(cluster):
    room = play(cluster, "--unpaced", "--crash-at", 100)
    assert room.wait() < 0
    mark = failure_mark(cluster, "crash")
    assert (mark["step"], mark["signal"]) == (100, -room.wait())
    backtrace = cluster.json("show", mark["id"])["backtrace"]
    assert "synthetic.so+" in backtrace and "tickrec::synthetic::World" in backtrace
    report = cluster.json("rerun", mark["id"])
    assert report["original"]["stop"]["step"] == 100


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGABRT], ids=["killed", "aborted"])
def test_a_room_that_ends_while_it_hashes_leaves_a_whole_mark(cluster, fault):
    # Unpaced, such a room spends nearly all its time on hashes.
    room = cluster.room("--world-mb", 20, "--dirty-pattern", "scattered", "--step-cpu-ms", 0,
                        "--dirty-kb-per-step", 60, "--unpaced")
    wait_for_step(room, 40)
    room.signal(fault)
    mark = failure_mark(cluster, "crash")
    report = cluster.json("rerun", mark["id"])
    assert report["last_step"] == mark["step"] >= 40
    assert report["first_step"] == max(0, mark["step"] - 900)


def test_a_hang_is_marked_and_its_rerun_hangs_in_the_same_step(cluster):
    play(cluster, "--unpaced", "--hang-at", 100)
    mark = failure_mark(cluster, "hang")
    assert mark["step"] == 100
    report = cluster.json("rerun", mark["id"], "--step-timeout", "3s")
    assert report["original"]["stop"]["step"] == 100


def test_rooms_start_and_save_marks_with_every_gateway_down(cluster):
    running = play(cluster, "--steps", 150, "--mark", "1,150")
    running.wait_for("answer")
    for gateway in cluster.gateways:
        gateway.kill()
    from_cache = play(cluster, "--steps", 30, "--mark", 30)
    from_settings = play(cluster, "--steps", 30, "--mark", 30,
                         TICKREC_CACHE=str(cluster.folder / "empty"),
                         TICKREC_RECORDERS=",".join(r.listen for r in cluster.recorders))
    rooms = [running, from_cache, from_settings]
    assert [room.wait() for room in rooms] == [0, 0, 0]
    for gateway in cluster.gateways:
        gateway.start()
    cluster.wait_ready()
    for room in rooms:
        expect_saved(cluster, room, room.events("answer")[-1])


def test_recorders_on_one_machine_count_once(make_cluster):
    cluster = make_cluster(recorders=2)
    twin = cluster.add("recorder", machine=cluster.recorders[0].name).start()
    room = play(cluster, "--mark", 1,
                TICKREC_RECORDERS=",".join(r.listen for r in [twin, *cluster.recorders]))
    wait_for_step(room, 120)
    assert not room.events("answer")
    cluster.add("recorder").start()
    expect_saved(cluster, room, room.wait_for("answer")[0])


def test_a_press_is_refused_when_the_rooms_token_is_turned_away(cluster):
    def room_with_token(lifetime, *arguments, **environment):
        settings = cluster.folder / f"brief-{lifetime}.toml"
        settings.write_text(cluster.tickrec("token", "brief", "--role", "room", "--expires",
                                            lifetime, "--dir", cluster.folder).stdout)
        return play(cluster, *arguments, TICKREC_CONFIG=str(settings), **environment)

    expires_midway = room_with_token("3s", "--mark", 150)
    knows_no_recorder = room_with_token("1ms", "--mark", 30,
                                        TICKREC_CACHE=str(cluster.folder / "empty"))
    for room in (expires_midway, knows_no_recorder):
        answer = room.wait_for("answer")[0]
        assert answer["refused"] == "denied"
        assert "has expired; ask an operator" in answer["text"]


def test_a_room_records_to_a_folder_through_crashes_of_its_uplink(tmp_path):
    env = clean_environment(tmp_path)
    room = Program(tmp_path, "room", [BIN / "synthetic-room", "--folder", tmp_path / "new",
                                      "--players", 8, "--mark", 100], env).start()
    try:
        for step in (20, 70, 100):
            wait_for_step(room, step)
            kill_uplink(room)
        answer = room.wait_for("answer")[0]
    finally:
        room.kill()
    file = tmp_path / "new" / f"{session_of(room)}.tickrec"
    run(BIN / "tickrec", "rerun", file, "--mark", answer["mark"], env=env)
    run(BIN / "tickrec", "rerun", file, "--from", 0, "--to", 100, env=env)


def test_a_room_with_nowhere_to_record_says_what_to_do(tmp_path):
    done = run(BIN / "synthetic-room", "--steps", 1, env=clean_environment(tmp_path), code=2)
    assert "tickrec up" in done.stderr


def test_a_room_that_names_only_recorders_of_one_zone_saves_a_press(make_cluster, serve):
    cluster = make_cluster(recorders=3, zone="eu")
    settings = cluster.folder / "room.toml"
    lines = [line for line in settings.read_text().splitlines() if not line.startswith("gateways")]
    named = ",".join(recorder.listen for recorder in cluster.recorders)
    settings.write_text("\n".join(lines))
    server = serve(env=room_environment(cluster, TICKREC_RECORDERS=named))
    server.do("play", 10)
    server.save()


def test_rooms_open_through_an_upgrade_that_follows_the_manual(cluster, tmp_path):
    """/bin/false stands for a later tickrec that cannot serve this game server."""
    page = (SOURCE / "docs/upgrading.md").read_text()
    [keep] = re.findall(r"```sh\n *(cp .*)\n", page)
    (tmp_path / "bin").mkdir()
    (tmp_path / "game").mkdir()
    installed = shutil.copy(BIN / "tickrec", tmp_path / "bin")
    server = shutil.copy(BIN / "synthetic-room", tmp_path / "game")
    env = {**cluster.env, "PATH": f"{tmp_path / 'bin'}:{os.defpath}"}
    env.pop("TICKREC_PROGRAM", None)
    run("sh", "-c", keep.replace("/srv/game", str(tmp_path / "game")), env=env)
    os.replace(shutil.copy("/bin/false", tmp_path), installed)
    done = run(server, f"--game={BIN.parent}/games/synthetic/synthetic.so", "--steps=60",
               "--unpaced", "--mark=60", env=env)
    [mark] = re.findall(r'"mark":"(\w+)"', done.stdout)
    cluster.tickrec("rerun", mark)
