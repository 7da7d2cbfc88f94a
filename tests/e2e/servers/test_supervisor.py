"""`tickrec record` outlives its server, since its own end may be its container's."""
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest

from containers import namespaces
from harness import BIN, run, wait_until
from processes import children_of, kill_each

# It says which signal it has taken. SIGUSR1 crashes it.
SERVER = """
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int frames;
static void take(int number) {
  if (number == SIGUSR1) *(volatile int*)0 = 1;
  printf("took %d\\n", number), fflush(stdout);
}
int main(void) {
  signal(SIGUSR1, take), signal(SIGUSR2, take), signal(SIGWINCH, take);
  for (;; usleep(33333)) {
    if (++frames == 20) puts("playing"), fflush(stdout);
  }
}"""

LONGEST_ECHO_S = 0.5


def start(servers, cluster, *first):
    container = namespaces("--pid", "--fork", "--kill-child", "--mount-proc")
    pod = cluster.spawn("/usr/bin/env", *container, *first, BIN / "tickrec", "record", "--",
                        servers.build_text("server.c", SERVER))
    wait_until(lambda: "playing" in pod.output.read_text(), "the server plays")
    [pod.session] = re.findall(r"recording session (\w+)", pod.log.read_text())
    return pod


def descendant(pid, depth):
    return descendant(*children_of(pid), depth - 1) if depth else pid


def status_of(pid):
    return Path(f"/proc/{pid}/status").read_text()


def marks_of(cluster, session):
    return cluster.json("marks", "--session", session)["marks"]


@pytest.mark.parametrize("first", [[], ["sh", "-c", '"$@"; exit $?', "-"]], ids=["itself", "shell"])
def test_a_crash_in_a_container_is_saved_before_that_ends(servers, shared_cluster, first):
    cluster = shared_cluster
    pod = start(servers, cluster, *first)
    os.kill(descendant(pod.process.pid, 2 if first else 1), signal.SIGUSR1)
    assert pod.wait() == 128 + signal.SIGSEGV
    [crash] = wait_until(lambda: marks_of(cluster, pod.session), "the mark is listed")
    assert "signal 11" in cluster.tickrec("rerun", crash["id"]).stdout
    wait_until(lambda: not cluster.json("show", pod.session)["live"], "the session is over")
    assert not cluster.json("show", pod.session)["stopped_with_no_end"]


def test_with_no_cluster_it_ends_once_the_crash_is_on_the_disk(servers, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    pod = start(servers, cluster)
    for recorder in cluster.recorders:
        recorder.stop()
    os.kill(descendant(pod.process.pid, 1), signal.SIGUSR1)
    assert pod.wait() == 128 + signal.SIGSEGV
    assert "what is unsent is on the disk too" in pod.log.read_text()
    for recorder in cluster.recorders:
        recorder.start()
    cluster.wait_ready()
    run(BIN / "tickrec", "uplink", "--send-unsent", env=pod.env)
    [crash] = wait_until(lambda: marks_of(cluster, pod.session), "the mark is listed")
    assert crash["origin"] == "crash"


def test_a_container_that_is_killed_has_no_end_and_gets_no_mark(servers, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    pod = start(servers, cluster)
    wait_until(lambda: cluster.json("show", pod.session, code=None).get("kept"), "steps are stored")
    os.kill(descendant(pod.process.pid, 1), signal.SIGKILL)
    wait_until(lambda: cluster.json("show", pod.session)["stopped_with_no_end"], "it is missed")
    last = cluster.json("show", pod.session)["kept"][-1]["last"]
    assert f"it stopped after step {last}" in cluster.tickrec("show", pod.session).stdout
    assert "no end" in cluster.tickrec("sessions").stdout
    assert marks_of(cluster, pod.session) == []
    run(BIN / "tickrec", "uplink", "--send-unsent", env=pod.env)
    wait_until(lambda: not cluster.json("show", pod.session)["stopped_with_no_end"],
               "its end has come after all")


def test_a_signal_for_the_whole_group_is_taken_once(servers):
    """The supervisor is held up, so that its copy comes in a later step."""
    server = servers.start_recording(servers.build_text("server.c", SERVER))

    def taken():
        return re.findall(r"took (\d+)", server.output.read_text())

    wait_until(lambda: "playing" in server.output.read_text(), "the server plays")
    server.signal(signal.SIGSTOP)
    for pid in (server.process.pid, *server.children()):
        os.kill(pid, signal.SIGUSR2)
    wait_until(taken, "it takes the first")
    time.sleep(LONGEST_ECHO_S)
    server.signal(signal.SIGCONT)
    server.signal(signal.SIGWINCH)  # Its number is higher, so it is passed on later.
    wait_until(lambda: str(int(signal.SIGWINCH)) in taken(), "it takes the last")
    assert taken() == [str(int(signal.SIGUSR2)), str(int(signal.SIGWINCH))]


@pytest.mark.parametrize("is_child_first", [True, False])
def test_a_later_signal_for_the_other_process_is_taken_too(servers, is_child_first):
    server = servers.start_recording(servers.build_text("server.c", SERVER))
    wait_until(lambda: "playing" in server.output.read_text(), "the server plays")
    first, second = [*server.children(), server.process.pid][::1 if is_child_first else -1]
    os.kill(first, signal.SIGUSR2)
    wait_until(lambda: "took" in server.output.read_text(), "it takes the first")
    wait_until(lambda: "ShdPnd:\t" + 16 * "0" in status_of(server.process.pid), "nothing waits")
    time.sleep(LONGEST_ECHO_S)
    os.kill(second, signal.SIGUSR2)
    wait_until(lambda: server.output.read_text().count("took") == 2, "it takes the second")


def test_the_server_does_not_outlive_a_killed_supervisor(servers):
    server = servers.start_recording(servers.build_text("server.c", SERVER))
    wait_until(lambda: "playing" in server.output.read_text(), "the server plays")
    assert len(server.children()) == 1
    server.signal(signal.SIGKILL)
    server.wait_with_descendants()


def is_stopped(pid):
    return "State:\tT" in status_of(pid)


def test_a_paused_server_is_ended_as_a_service_manager_does_it(servers):
    server = servers.start_recording(servers.build_text("server.c", SERVER))
    wait_until(lambda: "playing" in server.output.read_text(), "the server plays")
    [child] = server.children()
    os.kill(child, signal.SIGSTOP)
    wait_until(lambda: is_stopped(child), "it is paused")
    server.signal(signal.SIGTERM)
    server.signal(signal.SIGCONT)
    assert server.wait() == 128 + signal.SIGTERM


def test_a_request_to_suspend_stops_the_server_too(servers):
    """It has a group of its own in this session, since an orphaned group ignores SIGTSTP."""
    with subprocess.Popen([BIN / "tickrec", "record", "--off", "--",
                           servers.build_text("server.c", SERVER)], env=servers.env,
                          stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                          process_group=0) as first:
        try:
            assert first.stdout.readline() == b"playing\n"
            both = [first.pid, *children_of(first.pid)]
            for _ in range(2):
                first.send_signal(signal.SIGTSTP)
                wait_until(lambda: all(map(is_stopped, both)), "both are suspended")
                first.send_signal(signal.SIGCONT)
                wait_until(lambda: not any(map(is_stopped, both)), "both go on")
        finally:
            kill_each([-first.pid])
