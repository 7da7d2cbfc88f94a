"""However a room or its uplink ends, a real failure gets its mark and a routine stop gets none."""
import os
import select
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from duel import build
from harness import BIN, PATIENCE_S, run, wait_until
from obedient import room_environment
from workshop import Workshop, world


class Server:
    """See tests/rerun/scripted_server.cpp. A crashing or quitting duel does so in step 150."""

    def __init__(self, cluster, variant, *orders):
        self.program = cluster.spawn("scripted-server", build(variant), *orders)
        started, = self.program.wait_for("started")
        self.session, self.uplink = started["session"], started["uplink"]

    def go_on(self):
        self.program.wait_for("waiting")
        self.program.signal(signal.SIGUSR1)

    def await_uplinks_end(self):
        try:
            ended = os.pidfd_open(self.uplink)
        except ProcessLookupError:
            return
        assert select.select([ended], [], [], PATIENCE_S)[0]
        os.close(ended)


def marks_of(cluster, server):
    return [mark for mark in cluster.json("marks")["marks"] if mark["session"] == server.session]


def mark_of(cluster, server):
    mark, = wait_until(lambda: marks_of(cluster, server), "the failure is marked")
    return cluster.json("show", mark["id"])


def unsent(cluster, pattern="*.marks"):
    return list(cluster.unsent.glob(pattern))


def crash_in_an_outage(cluster):
    server = Server(cluster, "crashing", "play", 100, "wait", "play", 150)
    server.program.wait_for("waiting")
    for recorder in cluster.recorders:
        recorder.kill()
    server.go_on()
    assert server.program.wait() == -signal.SIGSEGV
    wait_until(lambda: unsent(cluster) and not unsent(cluster, f".*{server.session}*.rescue"),
               "the session is on the disk, in one file")
    return server


def end_the_outage(cluster):
    for recorder in cluster.recorders:
        recorder.start()
    cluster.wait_ready()


def expect_the_crash_saved(cluster, server):
    mark = mark_of(cluster, server)
    assert (mark["step"], mark["signal"]) == (150, signal.SIGSEGV)
    assert cluster.json("rerun", mark["id"])["original"]["stop"]["step"] == 150
    wait_until(lambda: not unsent(cluster), "the copy is removed")


@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
def test_the_next_room_saves_a_crash_in_an_outage_whose_uplink_was(make_cluster, end):
    cluster = make_cluster(recorders=3)
    server = crash_in_an_outage(cluster)
    os.kill(server.uplink, end)
    server.await_uplinks_end()
    assert [path.stat().st_mode & 0o077 for path in (cluster.unsent, *unsent(cluster))] == [0, 0]
    end_the_outage(cluster)
    Server(cluster, "original", "play", 1)
    expect_the_crash_saved(cluster, server)


def test_a_command_sends_what_is_unsent_where_no_room_runs(make_cluster):
    cluster = make_cluster(recorders=3)
    server = crash_in_an_outage(cluster)
    os.kill(server.uplink, signal.SIGKILL)
    end_the_outage(cluster)
    run(BIN / "tickrec", "uplink", "--send-unsent", env=server.program.env)
    expect_the_crash_saved(cluster, server)


def test_a_sender_with_former_addresses_keeps_no_crash_from_the_next_room(make_cluster):
    cluster = make_cluster(recorders=3)
    server = crash_in_an_outage(cluster)
    os.kill(server.uplink, signal.SIGKILL)
    server.await_uplinks_end()
    with socket.socket() as former:
        former.bind(("127.0.0.1", 0))
        address = "%s:%d" % former.getsockname()
        cluster.spawn("scripted-server", build("original"), "play", 1, "wait",
                      TICKREC_GATEWAYS=address, TICKREC_RECORDERS=address)
        locks = Path("/proc/locks")
        claim = f":{unsent(cluster)[0].stat().st_ino} "
        wait_until(lambda: claim in locks.read_text(), "that room's sender has claimed the file")
        cluster.recorders = [cluster.add("recorder") for _ in range(3)]
        end_the_outage(cluster)
        Server(cluster, "original", "play", 1)
        expect_the_crash_saved(cluster, server)


def test_an_uplink_that_crashes_after_its_room_starts_again(make_cluster):
    cluster = make_cluster(recorders=3)
    server = crash_in_an_outage(cluster)
    for count, fault in enumerate([signal.SIGABRT, signal.SIGABRT, signal.SIGBUS], start=1):
        wait_until(lambda: server.program.log.read_text().count("on the disk too") >= count,
                   "the uplink is at work")
        os.kill(server.uplink, fault)
    end_the_outage(cluster)
    expect_the_crash_saved(cluster, server)


def test_routine_stops_make_no_marks_and_use_up_none(cluster):
    for stop in [signal.SIGTERM] * 3 + [signal.SIGHUP]:
        server = Server(cluster, "crashing", "play", 30)
        server.program.wait_for("done")
        server.program.signal(stop)
        assert server.program.wait() == -stop
        server.await_uplinks_end()
    assert mark_of(cluster, Server(cluster, "crashing", "play", 150))["signal"] == signal.SIGSEGV
    assert len(cluster.json("marks")["marks"]) == 1


def test_a_stop_that_ends_a_stuck_step_is_marked(shared_cluster):
    server = Server(shared_cluster, "looping", "play", 150)
    mark_of(shared_cluster, server)  # Of the hang.
    assert server.program.stop() == -signal.SIGTERM
    wait_until(lambda: any(mark.get("signal") == signal.SIGTERM
                           for mark in marks_of(shared_cluster, server)), "the stop is marked")


def test_a_hangs_mark_waits_for_a_thread_that_is_slow_to_give_its_backtrace(cluster, tmp_path):
    """The blocked signal stands for a thread that gets no core for a second."""
    game = Workshop(tmp_path).build(world("", """
        if (n < 5) return;
        tickrec::OutsideWorld outside;
        const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(11);
        sigset_t urgent;
        sigemptyset(&urgent), sigaddset(&urgent, SIGURG), sigprocmask(SIG_BLOCK, &urgent, nullptr);
        while (std::chrono::steady_clock::now() < end) {}
        sigprocmask(SIG_UNBLOCK, &urgent, nullptr);
        for (volatile int spin = 0;;) spin = 0;""", headers=["chrono", "csignal"]))
    with subprocess.Popen([BIN / "acting-server", game, "", "10", "5"],
                          env=room_environment(cluster), stdin=subprocess.DEVNULL) as server:
        try:
            mark, = wait_until(lambda: cluster.json("marks")["marks"], "the hang is marked")
        finally:
            server.kill()
    assert "game.so+" in cluster.json("show", mark["id"]).get("backtrace", "")


def test_a_server_that_passes_on_sigterm_lives(shared_cluster):
    server = Server(shared_cluster, "original", "chain", "wait", "press", "ana", "alive")
    server.program.wait_for("waiting")
    server.program.signal(signal.SIGTERM)
    server.go_on()
    assert server.program.wait_for("answer")[0]["mark"]


def test_exit_in_a_step_is_marked_as_that_with_a_backtrace(shared_cluster):
    mark = mark_of(shared_cluster, Server(shared_cluster, "quitting", "play", 150))
    assert mark["note"] == "The room called exit() in step 150"
    assert "duel_quitting.so+" in mark["backtrace"]


@pytest.mark.parametrize("ana, ben", [(("ana", "door"), ("ben", "bridge")),
                                      (("ana", "door"), ("ana", "bridge")), (("", ""), ("", ""))],
                         ids=["another_tester", "another_note", "nameless"])
def test_a_press_with_a_used_client_and_number_is_a_mark_of_its_own(shared_cluster, ana, ben):
    server = Server(shared_cluster, "original", "play", 10, "press", *ana, "press", *ana,
                    "wait", "join", "press", *ben)
    first, again = server.program.wait_for("answer", 2)
    assert first == again
    shared_cluster.tickrec("release", first["mark"], "--yes")
    server.go_on()
    second = shared_cluster.json("show", server.program.wait_for("answer", 3)[2]["mark"])
    assert second["id"] != first["mark"]
    assert (second["tester"], second["note"]) == ben
