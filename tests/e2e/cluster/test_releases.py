"""What a release takes, and who may make one when machines are gone."""
import json
import os
import pty
import signal
import socket
import subprocess
import threading
import time

from forwarding import Forwarder
from harness import BIN, COULD_NOT_RUN, PATIENCE_S, REFUSED, wait_until
from recordings import Recorded
from wire import endpoint


def wait_for_silence(cluster, count):
    wait_until(lambda: cluster.json("status")["silent_recorders"] == count, "they are missed")


def test_a_mark_that_is_reopened_while_the_release_asks_is_kept(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    reopened, fixed = Recorded(cluster, 100, 150, steps=200).marks
    for mark in reopened, fixed:
        cluster.tickrec("edit", mark, "--status", "fixed")
    keyboard, terminal = pty.openpty()
    with subprocess.Popen([BIN / "tickrec", "release", "--status", "fixed", "--json"],
                          env=cluster.env, stdin=terminal, stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE) as release:
        asked = release.stderr.read1()
        cluster.tickrec("edit", reopened, "--status", "open", code=None)
        os.write(keyboard, b"y\n")
        done = json.loads(release.communicate(timeout=PATIENCE_S)[0])
    os.close(keyboard)
    os.close(terminal)
    assert b"Releasing 2 marks" in asked
    assert (done["released"], done["changed"]) == ([fixed], [reopened])
    cluster.tickrec("rerun", reopened)


def test_a_slow_release_by_filter_that_reaches_two_gateways_has_one_outcome(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    [mark] = Recorded(cluster, 100, steps=200).marks
    requests, has_both, is_undone = [], threading.Event(), threading.Event()

    def hold_up(data):
        if b"ReleaseMatching" in data:
            requests.append(me := threading.get_ident())
            if requests[0] != me:
                has_both.set()
            (has_both if requests[0] == me else is_undone).wait(PATIENCE_S)

    gateway = endpoint(cluster.gateways[0].listen)
    ports = [Forwarder(socket.create_server(("127.0.0.1", 0)),
                       lambda: socket.create_connection(gateway), hold_up) for _ in range(2)]
    addresses = ",".join("%s:%d" % port.listener.getsockname() for port in ports)
    done = cluster.json("release", "--all", "--yes", "--gateways", addresses)
    cluster.tickrec("release", "--undo", mark)
    is_undone.set()
    time.sleep(4)  # The second arrives. Its sender has gone, so no answer shows that.
    for port in ports:
        port.close()
    assert (done["released"], len(requests)) == ([mark], 2)
    cluster.tickrec("rerun", mark)


def test_marks_are_released_again_once_the_keys_owner_gives_most_machines_up(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    [mark] = Recorded(cluster, 100, steps=200).marks
    dead = list(cluster.recorders)
    cluster.recorders += [cluster.add("recorder").start() for _ in range(3)]
    cluster.wait_for_ledger()
    for recorder in dead:
        recorder.kill()
    wait_for_silence(cluster, 3)
    other = cluster.folder / "bo.toml"
    other.write_text(cluster.tickrec("token", "bo", "--role", "operator", "--dir",
                                     cluster.folder).stdout)
    give_up = ["drain", "--lost", "--config", other]
    assert "rebuild" in cluster.tickrec(*give_up, dead[0].name, code=COULD_NOT_RUN).stderr
    cluster.tickrec("release", mark, code=COULD_NOT_RUN)

    cluster.tickrec("rebuild", "--config", other, "--dir", cluster.folder)
    cluster.tickrec(*give_up, dead[0].name)
    by_state = ["release", "--state", "unreachable", "--yes"]
    assert cluster.json(*by_state, code=REFUSED)["unconfirmed"] == [mark]
    for recorder in dead[1:]:
        cluster.tickrec(*give_up, recorder.name)
    wait_until(lambda: cluster.json("marks", "--state", "lost")["total"] == 1, "the mark is lost")
    assert cluster.json("release", "--state", "lost", "--yes")["released"] == [mark]
    assert "on every recorder" in cluster.tickrec("revoke", other).stdout


def test_two_survivors_show_their_marks_once_the_keys_owner_gives_the_rest_up(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    [mark] = Recorded(cluster, 100, steps=200).marks
    cluster.recorders += [cluster.add("recorder").start() for _ in range(2)]
    cluster.wait_for_ledger()
    survivors, dead = cluster.recorders[:2], cluster.recorders[2:]
    for recorder in dead:
        recorder.kill()
    wait_for_silence(cluster, 3)
    cluster.tickrec("rebuild")
    for recorder in dead:
        cluster.tickrec("drain", "--lost", recorder.name)
    servers = [*survivors, *cluster.gateways]
    for server in servers:
        server.kill()
    for server in servers:
        server.start()

    def listed():
        done = cluster.tickrec("marks", code=None)
        return done.returncode == 0 and mark[:8] in done.stdout

    wait_until(listed, "the mark is listed")
    cluster.tickrec("rerun", mark)


def test_holders_that_missed_a_release_say_that_there_may_be_one(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    [mark] = Recorded(cluster, 100, steps=200).marks
    holders = list(cluster.recorders)
    others = [cluster.add("recorder").start() for _ in range(6)]
    cluster.recorders += others
    cluster.wait_for_ledger()
    for holder in holders:
        holder.signal(signal.SIGSTOP)
    wait_for_silence(cluster, 3)
    cluster.wait_for_status(lambda status: status["ledger"]["confirmed"], "hears a leader")
    cluster.tickrec("release", mark)
    for server in cluster.gateways + others:
        server.kill()
    for holder in holders:
        holder.signal(signal.SIGCONT)
    for _ in range(10):  # They may need a moment to wake.
        done = cluster.tickrec("rerun", mark, code=None)
        assert done.returncode == COULD_NOT_RUN or "may have been released" in done.stderr
