"""`uplink --send-unsent` exits 0 only when no ended room has anything left on the machine."""
import os
import re
import shutil
import signal
import tempfile
import uuid
from pathlib import Path

import pytest

from duel import build
from harness import BIN, COULD_NOT_RUN, OK, REFUSED, SOURCE, Program, run, wait_until
from obedient import PATIENCE_MS, room_environment
from test_endings import (Server, crash_in_an_outage, end_the_outage, expect_the_crash_saved,
                          mark_of, marks_of, unsent)


def send_unsent(server, code=OK, **environment):
    return run(BIN / "tickrec", "uplink", "--send-unsent", code=code,
               env={**server.program.env, **environment})


def kill_uplink(server):
    os.kill(server.uplink, signal.SIGKILL)
    server.await_uplinks_end()


def give_rooms_a_token(cluster, name, *flags):
    token = cluster.tickrec("token", name, "--role", "room", "--dir", cluster.folder, *flags)
    (cluster.folder / "room.toml").write_text(token.stdout)


@pytest.mark.parametrize("has_other_home", [False, True])
def test_it_names_a_session_of_another_token_name_and_fails(make_cluster, tmp_path, has_other_home):
    cluster = make_cluster(recorders=3)
    server = crash_in_an_outage(cluster)
    kill_uplink(server)
    end_the_outage(cluster)
    give_rooms_a_token(cluster, "renamed")
    file, = unsent(cluster)
    home = {"HOME": str(tmp_path)} if has_other_home else {}
    assert str(file) in send_unsent(server, REFUSED, **home).stderr


def test_it_does_not_wait_for_another_names_uplink_that_has_its_session_on_the_disk(make_cluster):
    cluster = make_cluster(recorders=3)
    server = crash_in_an_outage(cluster)
    give_rooms_a_token(cluster, "renamed")
    send_unsent(server, REFUSED)
    kill_uplink(server)


def send_as_nobody(server, code, *flags):
    """With the program and the settings as descriptors, since that user can reach neither."""
    script = ('exec 3<"$0"; setpriv --reuid 65534 --regid 65534 '
              '--clear-groups /proc/self/fd/3 uplink --send-unsent --config "$@"')
    with tempfile.NamedTemporaryFile(suffix=".toml") as settings:
        settings.write(Path(server.program.env["TICKREC_CONFIG"]).read_bytes())
        settings.flush()
        os.chown(settings.name, 65534, 65534)
        return run("bash", "-c", script, BIN / "tickrec", settings.name, *flags, code=code,
                   env={"PATH": os.environ["PATH"], "HOME": "/nonexistent"})


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change its user")
def test_it_fails_while_a_user_whose_folders_it_cannot_read_has_a_session(make_cluster):
    cluster = make_cluster(recorders=3)
    server = crash_in_an_outage(cluster)
    kill_uplink(server)
    end_the_outage(cluster)
    assert "as that user" in send_as_nobody(server, REFUSED).stderr
    send_unsent(server)
    send_as_nobody(server, OK)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change its user")
def test_it_sends_its_own_from_a_folder_that_has_another_users_too(make_cluster):
    cluster = make_cluster(recorders=3)
    server = crash_in_an_outage(cluster)
    kill_uplink(server)
    end_the_outage(cluster)
    file, = unsent(cluster)
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        os.chmod(folder, 0o1777)
        theirs = shutil.copy(file, Path(folder, "0" + file.name))
        os.chown(shutil.move(file, folder), 65534, 65534)
        assert f"{theirs} is another user's" in send_as_nobody(
            server, REFUSED, "--unsent", folder).stderr
    expect_the_crash_saved(cluster, server)


@pytest.mark.skipif(os.geteuid() != 0, reason="its room would have root's spare folders")
def test_the_next_room_sends_every_session_of_a_folder_that_has_turned_read_only(make_cluster):
    cluster = make_cluster(recorders=3)
    servers = []
    for _ in range(2):
        servers.append(Server(cluster, "crashing", "play", 100, "wait", "play", 150))
        servers[-1].program.wait_for("waiting")
    for recorder in cluster.recorders:
        recorder.kill()
    for server in servers:
        server.go_on()
        wait_until(lambda: "on the disk too" in server.program.log.read_text(), "it is kept")
    for server in servers:
        kill_uplink(server)
    end_the_outage(cluster)
    script = 'mount --bind -o ro "$0" "$0" && exec "$@"'
    cluster.spawn(shutil.which("unshare"), "--user", "--map-root-user", "--mount", "sh", "-c",
                  script, cluster.unsent, BIN / "scripted-server", build("original"), "play", 1)
    for server in servers:
        assert mark_of(cluster, server)["signal"] == signal.SIGSEGV


@pytest.mark.parametrize("version, origins", [(1, {"press", "crash"}), (2, {"crash"})])
def test_a_session_that_an_earlier_release_left_is_sent(make_cluster, version, origins):
    cluster = make_cluster(recorders=3)
    give_rooms_a_token(cluster, "room")
    file = cluster.unsent / "old.marks"
    cluster.unsent.mkdir(parents=True)
    file.write_bytes((SOURCE / f"tests/fixtures/unsent-v{version}.marks").read_bytes())
    command, env = [BIN / "tickrec", "uplink", "--send-unsent"], room_environment(cluster)
    ending, = re.findall(r"name in (-\w+\.marks)", run(*command, env=env, code=REFUSED).stderr)
    file.rename(file.with_name("old" + ending))
    run(*command, env=env)
    wait_until(lambda: len(cluster.json("marks")["marks"]) == len(origins), "all are listed")
    marks = cluster.json("marks")["marks"]
    assert {mark["origin"] for mark in marks} == origins
    for mark in marks:
        assert cluster.json("rerun", mark["id"])["verdict"] == "identical"


def test_a_new_session_has_a_version_that_older_senders_leave_alone(make_cluster):
    cluster = make_cluster(recorders=3)
    kill_uplink(crash_in_an_outage(cluster))
    assert [file.read_bytes()[:16] for file in unsent(cluster)] == [b"tickrec unsent 3"]


def test_it_finds_a_session_that_was_kept_under_another_home(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3)
    server = crash_in_an_outage(cluster)
    kill_uplink(server)
    end_the_outage(cluster)
    send_unsent(server, HOME=str(tmp_path))
    assert not unsent(cluster)
    expect_the_crash_saved(cluster, server)


def test_a_former_folder_that_cannot_be_read_keeps_no_session_from_being_sent(
        make_cluster, tmp_path):
    cluster = make_cluster(recorders=3)
    server = crash_in_an_outage(cluster)
    kill_uplink(server)
    end_the_outage(cluster)
    elsewhere = cluster.unsent.rename(tmp_path / "unsent")
    cluster.unsent.symlink_to(cluster.unsent)
    said = send_unsent(server, REFUSED, TICKREC_UNSENT=str(elsewhere)).stderr
    assert f"{cluster.unsent} has had sessions" in said
    expect_the_crash_saved(cluster, server)
    os.remove(re.search(r"Remove (\S+) to give", said)[1])
    send_unsent(server, TICKREC_UNSENT=str(elsewhere))


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change its user")
def test_root_fails_while_it_cannot_read_a_folder_that_another_user_has_had(make_cluster):
    cluster = make_cluster(recorders=3)
    server = crash_in_an_outage(cluster)
    kill_uplink(server)
    writer = unsent(cluster)[0].stem.rpartition("-")[2]
    end_the_outage(cluster)
    send_unsent(server)
    send_as_nobody(server, OK)
    note, = Path("/var/tmp/tickrec-0").glob(f"*-{writer}.folder")
    closed, theirs = cluster.folder / "closed", Path("/var/tmp/tickrec-65534", note.name)
    closed.symlink_to(closed)
    theirs.write_text(str(closed))
    try:
        assert f"{closed} has had sessions" in send_unsent(server, REFUSED).stderr
    finally:
        theirs.unlink()


@pytest.mark.parametrize("has_other_name", [False, True])
def test_it_waits_for_an_uplink_that_has_yet_to_see_its_room_end(make_cluster, has_other_name):
    cluster = make_cluster(recorders=3)
    server = Server(cluster, "crashing", "play", 100, "wait", "play", 150, "wait")
    server.program.wait_for("waiting")
    os.kill(server.uplink, signal.SIGSTOP)
    wait_until(lambda: ") T " in Path(f"/proc/{server.uplink}/stat").read_text(), "it has stopped")
    try:
        server.program.signal(signal.SIGKILL)
        if has_other_name:
            give_rooms_a_token(cluster, "renamed")
        sender = Program(cluster.folder, "sender", [BIN / "tickrec", "uplink", "--send-unsent"],
                         server.program.env).start()
        cluster.programs.append(sender)
        wait_until(lambda: "waiting for" in sender.log.read_text() or sender.process.poll() == 0,
                   "the sender has looked")
        assert sender.process.poll() is None
        if has_other_name:  # It would rightly name a copy that a slow uplink makes meanwhile.
            sender.signal(signal.SIGSTOP)
    finally:
        os.kill(server.uplink, signal.SIGCONT)
    if has_other_name:
        server.await_uplinks_end()
        sender.signal(signal.SIGCONT)
    assert sender.wait() == OK


def test_it_does_not_wait_for_a_room_that_runs(shared_cluster):
    server = Server(shared_cluster, "original", "play", 10)
    server.program.wait_for("done")
    send_unsent(server)


@pytest.fixture
def revoked(make_cluster):
    """A cluster that refuses the token of its rooms."""
    cluster = make_cluster(recorders=3)
    cluster.tickrec("revoke", cluster.folder / "room.toml")
    room = ["marks", "--config", cluster.folder / "room.toml"]
    wait_until(lambda: all("revoked" in cluster.tickrec(*room, "--gateways", gateway.listen,
                                                        code=None).stderr
                           for gateway in cluster.gateways), "every gateway has heard")
    return cluster


def test_it_fails_at_once_for_plain_history_whose_token_is_refused(revoked):
    server = Server(revoked, "original", "play", 100, "wait")
    server.program.wait_for("waiting")
    server.program.signal(signal.SIGTERM)
    server.await_uplinks_end()
    assert unsent(revoked, "*.history")
    assert "revoked" in send_unsent(server, REFUSED).stderr
    assert unsent(revoked, "*.history")
    give_rooms_a_token(revoked, "room")
    send_unsent(server)
    assert not unsent(revoked, "*.history")


def test_a_crash_of_a_room_whose_token_is_refused_is_saved_with_the_next(revoked):
    cluster = revoked
    server = Server(cluster, "crashing", "play", 150)
    assert server.program.wait() == -signal.SIGSEGV
    wait_until(lambda: "mark not saved" in server.program.log.read_text() and unsent(cluster, "*"),
               "the mark is refused")
    give_rooms_a_token(cluster, "room")
    send_unsent(server)
    assert not unsent(cluster)
    expect_the_crash_saved(cluster, server)


def test_so_is_a_game_that_fails_in_a_server_that_lives_on(revoked, serve):
    cluster = revoked
    server = serve(env=room_environment(cluster))
    server.do("play", 10)
    server.do("act", "fail")
    assert "as ordered" in server.ask("play", 1)
    assert server.ask("finish", 10 * PATIENCE_MS) == "false"
    give_rooms_a_token(cluster, "room")
    run(BIN / "tickrec", "uplink", "--send-unsent", env=server.env)
    assert "failed in step 11" in mark_of(cluster, server)["note"]


def test_it_fails_while_a_damaged_session_is_left(make_cluster):
    cluster = make_cluster(recorders=3)
    server = crash_in_an_outage(cluster)
    kill_uplink(server)
    file, = unsent(cluster)
    os.truncate(file, 1000)
    send_unsent(server, COULD_NOT_RUN)
    damaged, = unsent(cluster, "*.damaged")
    assert str(damaged) in send_unsent(server, REFUSED).stderr


def test_a_room_whose_sender_met_a_damaged_session_still_sends_the_next(make_cluster):
    cluster = make_cluster(recorders=3)
    server = crash_in_an_outage(cluster)
    kill_uplink(server)
    file, = unsent(cluster)
    whole = file.read_bytes()
    os.truncate(file, 1000)
    end_the_outage(cluster)
    room = Server(cluster, "original", "play", 1, "wait")
    wait_until(lambda: unsent(cluster, "*.damaged"), "its sender has set the file aside")
    children = Path(f"/proc/{room.uplink}/task/{room.uplink}/children")
    wait_until(lambda: not children.read_text(), "its uplink has seen that sender end")
    file.with_suffix(".draft").write_bytes(whole)
    file.with_suffix(".draft").rename(file.with_name("1" + file.name))
    expect_the_crash_saved(cluster, server)


@pytest.fixture
def homeless(make_cluster, tmp_path):
    """Its rooms have a home in which nothing can be made, even by root."""
    cluster = make_cluster(recorders=3)
    home = tmp_path / f"home-{uuid.uuid4()}"  # The machine's spare folders go by its path.
    home.touch()
    cluster.env["HOME"] = str(home)
    return cluster


def test_a_crash_in_an_outage_is_kept_though_the_home_cannot_be_written(homeless):
    server = Server(homeless, "crashing", "play", 100, "wait", "play", 150)
    server.program.wait_for("waiting")
    for recorder in homeless.recorders:
        recorder.kill()
    server.go_on()
    wait_until(lambda: "what is unsent" in server.program.log.read_text(), "it is kept, or not")
    kill_uplink(server)
    end_the_outage(homeless)
    send_unsent(server)
    expect_the_crash_saved(homeless, server)


def test_a_crash_loop_gets_only_a_few_marks_though_the_home_cannot_be_written(homeless):
    servers = []
    for _ in range(5):
        servers.append(Server(homeless, "crashing", "play", 150))
        servers[-1].await_uplinks_end()
    assert sum("failed too often" in server.program.log.read_text() for server in servers) == 2


def test_a_room_that_is_killed_with_its_uplink_gets_a_mark(shared_cluster):
    server = Server(shared_cluster, "original", "play", 100, "press", "ana", "before")
    server.program.wait_for("done")
    os.kill(server.uplink, signal.SIGSTOP)
    server.program.kill()
    server.await_uplinks_end()
    send_unsent(server)
    wait_until(lambda: len(marks_of(shared_cluster, server)) == 2, "the kill is marked")
