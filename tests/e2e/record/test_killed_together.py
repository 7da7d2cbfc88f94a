"""A room that dies together with its uplink, as in a container, loses nothing."""
import contextlib
import ctypes
import os
import signal
from pathlib import Path

import pytest

from harness import BIN, PATIENCE_S, run, wait_until
from obedient import Server, room_environment


@pytest.fixture
def start(tmp_path):
    servers = []

    def start(cluster=None, **settings):
        servers.append(Server(tmp_path, cluster and room_environment(cluster), **settings))
        return servers[-1]
    yield start
    for server in servers:
        server.close()


def is_idle(pid):
    """Whether its thread that writes rescue files has nothing left to do."""
    for task in os.scandir(f"/proc/{pid}/task"):
        with (contextlib.suppress(OSError), open(f"{task.path}/stat") as stat,
              open(f"{task.path}/wchan") as wchan):
            if "(tickrec-rescue) S" in stat.read():
                return "sleep" not in wchan.read()
    return False


def rescue_thread_of(pid):
    return next(int(name.parent.name) for name in Path(f"/proc/{pid}/task").glob("*/comm")
                if name_of(name) == "tickrec-rescue")


def name_of(comm):
    with contextlib.suppress(OSError):  # A thread has just ended.
        return comm.read_text().strip()


@contextlib.contextmanager
def held_still(thread):
    """As a disk that is busy would hold it."""
    seize, interrupt, detach, any_thread = 0x4206, 0x4207, 17, 0x40000000
    ptrace = ctypes.CDLL(None).ptrace
    if ptrace(seize, thread, None, None) != 0:
        pytest.skip("this user may not trace a thread")
    assert ptrace(interrupt, thread, None, None) == 0
    os.waitpid(thread, any_thread)
    try:
        yield
    finally:
        ptrace(detach, thread, None, None)


def await_copies(server):
    for pid in (server.process.pid, server.describe()["uplink"]):
        wait_until(lambda: is_idle(pid), "the rescue files are written")


def kill_both(server):
    server.process.send_signal(signal.SIGSTOP)
    signal.pidfd_send_signal(server.uplinks[-1], signal.SIGKILL)
    server.process.kill()
    server.wait()


def send_unsent(server, *flags):
    run(BIN / "tickrec", "uplink", "--send-unsent", *flags, env=server.env)


def marks_of(cluster, session, count):
    def listed():
        marks = [mark for mark in cluster.json("marks")["marks"] if mark["session"] == session]
        return len(marks) == count and sorted(marks, key=lambda mark: mark["step"])
    return wait_until(listed, f"the session has {count} marks")


def is_in_rescue_log(folder, text):
    return any(text in path.read_bytes() for ending in ("rescue", "rescue-2")
               for path in folder.glob(f".*.{ending}"))


def press_and_die_unheard(server, folder):
    """The uplink reads none of the last 25 steps, nor the press at step 120."""
    server.do("play", 100)
    server.save()
    await_copies(server)
    server.signal_uplink(signal.SIGSTOP)
    server.do("play", 20)
    server.press()
    server.do("play", 4)
    fifo = server.home / "last-step"
    os.mkfifo(fifo)
    server.begin_step(f"wait {fifo}")
    wait_until(lambda: is_in_rescue_log(folder, b"last-step"), "step 125 has begun")
    kill_both(server)


@pytest.mark.parametrize("sender", ["command", "next room"])
def test_its_last_steps_presses_and_aftermath_are_saved(shared_cluster, start, sender):
    cluster = shared_cluster
    server = start(cluster)
    press_and_die_unheard(server, cluster.unsent)
    send_unsent(server) if sender == "command" else start(cluster)
    answered, waiting, kill = marks_of(cluster, server.session, 3)
    assert [mark["step"] for mark in (answered, waiting, kill)] == [100, 120, 125]
    assert "killed" in kill["note"]
    assert cluster.json("rerun", waiting["id"])["verdict"] == "identical"
    wait_until(lambda: not list(cluster.unsent.glob(f"*{server.session}*")), "the files are gone")
    wait_until(lambda: "aftermath" in cluster.tickrec("show", answered["id"]).stdout,
               "a gateway has heard of the aftermath")
    assert cluster.json("rerun", answered["id"], "--to", 124)["verdict"] == "identical"


@pytest.mark.parametrize("sender", ["command", "next room"])
def test_so_they_are_in_a_folder(start, sender):
    server = start()
    folder = server.file.parent
    press_and_die_unheard(server, folder)
    send_unsent(server, "--folder", folder) if sender == "command" else start()
    wait_until(lambda: list(folder.glob(f"*{server.session}*")) == [server.file], "it is finished")
    assert b"killed at step 125" in server.file.read_bytes()
    server.expect_identical("--from", 0, "--to", 124)


def test_so_is_a_session_that_no_recorder_has_heard_of(make_cluster, start):
    cluster = make_cluster(recorders=3)
    for recorder in cluster.recorders:
        recorder.kill()
    server = start(cluster)
    server.do("play", 100)
    server.press()
    wait_until(lambda: list(cluster.unsent.glob("*.marks")), "the first base is spooled")
    first = server.describe()["uplink"]
    server.signal_uplink(signal.SIGKILL)
    wait_until(lambda: server.describe()["uplink"] not in (0, first), "another uplink runs")
    server.uplink()
    server.do("play", 100)
    await_copies(server)
    kill_both(server)
    for recorder in cluster.recorders:
        recorder.start()
    cluster.wait_ready()
    send_unsent(server)
    _, kill = marks_of(cluster, server.session, 2)
    assert kill["step"] == 200
    assert cluster.json("rerun", kill["id"], "--from", 0)["verdict"] == "identical"


@pytest.mark.parametrize("uplinks_end", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "stopped"])
def test_so_is_a_backlog_that_is_larger_than_the_uplinks_buffer(make_cluster, start, uplinks_end):
    cluster = make_cluster(recorders=3, budget="2GB")
    server = start(cluster)
    server.do("play", 100)
    server.save()
    await_copies(server)
    server.signal_uplink(signal.SIGSTOP)
    for number in range(9):
        level = server.home / f"level{number}"
        level.write_bytes(os.urandom(30 << 20))
        server.step(f"read {level}")
        level.unlink()
    server.press()
    for order in ("one-more", "last-step"):  # The writer looks for presses after steps.
        server.step(order)
        wait_until(lambda: is_in_rescue_log(cluster.unsent, order.encode()), "it is written")
    os.kill(server.process.pid, signal.SIGKILL)
    server.process.wait()
    for number in (uplinks_end, signal.SIGCONT):
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(server.uplinks[-1], number)
    server.wait()
    send_unsent(server)
    _, pressed, _ = marks_of(cluster, server.session, 3)
    assert cluster.json("rerun", pressed["id"], "--from", 0)["verdict"] == "identical"


def test_so_is_a_room_that_has_just_read_a_large_level(start):
    server = start()
    folder, level = server.file.parent, server.home / "level"
    server.do("play", 100)
    server.save()
    await_copies(server)
    level.write_bytes(os.urandom(100 << 20))
    with held_still(rescue_thread_of(server.describe()["uplink"])):
        server.step(f"read {level}")
        server.save()
    level.unlink()
    await_copies(server)
    # The files must have stayed, and not only have been made again a minute later.
    assert "would now lose" not in (server.home / "server.log").read_text()
    server.step("last-step")
    wait_until(lambda: is_in_rescue_log(folder, b"last-step"), "it is written")
    kill_both(server)
    send_unsent(server, "--folder", folder)
    assert b"killed at step 102" in server.file.read_bytes()
    server.expect_identical("--from", 0, "--to", 101)
    server.file.unlink()


def test_so_is_one_whose_first_base_was_not_yet_compressed(make_cluster):
    cluster = make_cluster(recorders=3)
    room = cluster.room("--world-mb", 40, "--mark", 2, "--note", "too young")
    room.wait_for("started")
    uplink, = room.children()
    spool = wait_until(lambda: list(cluster.unsent.glob(".*.rescue-spool")), "it has files")[0]
    wait_until(lambda: is_idle(uplink), "its first world is written")
    os.kill(uplink, signal.SIGSTOP)
    room.wait_for("step", 5)
    wait_until(lambda: is_in_rescue_log(cluster.unsent, b"too young"), "the press has come")
    room.kill()
    wait_until(lambda: not run(BIN / "tickrec", "uplink", "--send-unsent",
                               env=room_environment(cluster)).returncode and not spool.exists(),
               "it is sent")
    pressed, _ = marks_of(cluster, room.events("started")[0]["session"], 2)
    assert cluster.json("rerun", pressed["id"])["verdict"] == "identical"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make a namespace")
@pytest.mark.parametrize("crashes", [True, False])
def test_a_server_that_is_process_1_gets_a_mark_only_if_it_crashed(make_cluster, start, crashes):
    cluster = make_cluster(recorders=3)
    server = start(cluster, before='set -- unshare --pid --kill-child --mount-proc "$@"',
                   opens=False)
    assert server.hear() == "ok"
    session = server.describe()["session"]
    server.do("play", 100)
    server.save()
    server.do("play", 10)
    server.begin_step("smash") if crashes else server.process.stdin.close()
    server.process.wait(PATIENCE_S)
    send_unsent(server)
    last = marks_of(cluster, session, 1 + crashes)[-1]
    assert ("crashed at step 111" in last["note"]) == crashes
    assert cluster.json("rerun", last["id"], "--to", 110)["verdict"] == "identical"


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/loop-control"),
                    reason="it needs a disk of its own")
def test_no_step_waits_for_a_disk_that_hangs(shared_cluster, tmp_path):
    image, disk = tmp_path / "image", tmp_path / "disk"
    disk.mkdir()
    run("mkfs.ext4", "-q", image, "200M", env=None)
    with contextlib.ExitStack() as stack:
        run("mount", "-o", "loop", image, disk, env=None)
        stack.callback(run, "umount", "--lazy", disk, env=None)
        server = Server(tmp_path, room_environment(shared_cluster, TICKREC_UNSENT=str(disk)))
        stack.callback(server.close)
        with contextlib.ExitStack() as frozen:
            run("fsfreeze", "--freeze", disk, env=None)
            frozen.callback(run, "fsfreeze", "--unfreeze", disk, env=None)
            server.do("play", 5000)
            server.step("meanwhile")
            assert not is_in_rescue_log(disk, b"meanwhile")
            server.signal_uplink(signal.SIGSTOP)
            server.step("unheard")
        wait_until(lambda: is_in_rescue_log(disk, b"unheard"), "the log has caught up")


@pytest.fixture
def tight_server(shared_cluster, tmp_path):
    if os.geteuid() != 0:
        pytest.skip("it needs a disk of its own")
    """Its uplink is stopped, and its unsent folder has room for one copy of the file `level`."""
    disk, level = tmp_path / "disk", tmp_path / "level"
    disk.mkdir()
    with open(level, "wb") as file:
        file.truncate(90 << 20)
    with contextlib.ExitStack() as stack:
        if run("mount", "-t", "tmpfs", "-o", "size=160M", "none", disk, env=None,
               code=None).returncode:
            pytest.skip("it needs a disk of its own")
        stack.callback(run, "umount", "--lazy", disk, env=None)
        server = Server(tmp_path, room_environment(shared_cluster, TICKREC_UNSENT=str(disk)))
        stack.callback(server.close)
        server.do("play", 10)
        server.signal_uplink(signal.SIGSTOP)
        yield server


def test_a_level_is_not_copied_to_a_disk_that_it_would_nearly_fill(tight_server, tmp_path):
    tight_server.step(f"read {tmp_path}/level")
    wait_until(lambda: "nearly full" in (tmp_path / "server.log").read_text(), "it says so")


def test_unless_its_step_crashes(shared_cluster, tight_server, tmp_path):
    tight_server.do("act", f"read {tmp_path}/level")
    tight_server.begin_step("crash")
    tight_server.process.wait(PATIENCE_S)
    kill_both(tight_server)
    send_unsent(tight_server)
    crash, = marks_of(shared_cluster, tight_server.session, 1)
    assert "crashed in step 11" in shared_cluster.tickrec("rerun", crash["id"]).stdout


def test_a_live_room_is_left_alone_and_leaves_no_file(shared_cluster, start):
    server = start(shared_cluster)
    server.do("play", 20_000)
    send_unsent(server)
    wait_until(lambda: len(list(shared_cluster.unsent.glob(f"*{server.session}*"))) == 3,
               "only its first world has gone")
    server.save()
    server.finish()
    assert not list(shared_cluster.unsent.glob(f"*{server.session}*"))
    marks_of(shared_cluster, server.session, 1)
