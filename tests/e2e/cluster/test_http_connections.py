"""Connections to a gateway's HTTP port that say nothing or too little, or do not stay."""
import contextlib
import resource
import socket
import urllib.parse

import pytest

from api_client import Client
from harness import run, wait_until
from test_worker_views import COUNTER, send, verified_mark
from wire import endpoint
from workshop import Workshop

MOST_CONNECTIONS = 2000


def has_been_read(connection):
    """Nothing is queued at this end, and then nothing at the other."""
    ends = ["%s:%d" % end for end in (connection.getsockname(), connection.getpeername())]
    return all(run("ss", "-Htn", "src", here, "dst", there, env=None).stdout.split()[1:3]
               == ["0", "0"] for here, there in (ends, ends[::-1]))


@pytest.mark.parametrize("said, are_many_callers", [
    (b"", False), (b"", True),
    (b"GET /health HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n", True)])
def test_idle_connections_give_way_to_a_new_one(make_cluster, said, are_many_callers):
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if most_files < 2 * MOST_CONNECTIONS:
        pytest.skip("too few files may be open")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    cluster = make_cluster(recorders=3, gateways=1)
    address = endpoint(cluster.gateways[0].http)
    with contextlib.ExitStack() as sockets:
        idle = []
        for number in range(MOST_CONNECTIONS + 10):
            # Of many callers, none is refused for the others' requests.
            caller = (f"127.1.{number // 250}.{number % 250 + 1}", 0) if are_many_callers else None
            idle.append(sockets.enter_context(socket.create_connection(address, None, caller)))
            idle[-1].sendall(said)
            if number == 0:  # To close it with bytes unread would reset it.
                wait_until(lambda: has_been_read(idle[0]), "the gateway has read the first")
        Client(cluster).json("GET", "marks")
        # Had it waited for them to time out, this one would be gone with the first.
        idle[100].sendall(b"0\r\n\r\n" if said else
                          b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert idle[100].recv(12) == b"HTTP/1.1 200"
        assert idle[0].recv(1) == b""


def test_an_empty_parameter_of_a_rerun_is_refused(make_cluster):
    client = Client(make_cluster(recorders=3, gateways=1))
    for name in "build", "from", "to", "step":
        said = client.json("GET", f"marks/3fa9c2/rerun/inspect?{name}=", status=400)
        assert f"'{name}' is empty" in said["error"]["message"]


def test_a_rerun_ends_when_its_caller_hangs_up(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    mark = verified_mark(cluster, Workshop(tmp_path).build(COUNTER), 5000)
    worker, client = cluster.workers[0], Client(cluster)
    slow = urllib.parse.quote("function check() for _ = 1, 5e7 do end expect(true) end")
    wait_until(lambda: not worker.children(), "the worker is idle")
    send(client, "GET", f"marks/{mark}/rerun/report?check={slow}")
    wait_until(worker.children, "the worker has begun")
    client.connection.close()
    wait_until(lambda: not worker.children(), "the worker has given up", 90)


@pytest.mark.parametrize("path", ["/api/v1/marks", "/"])
def test_one_caller_behind_a_proxy_does_not_spend_the_others_allowance(make_cluster, path):
    cluster = make_cluster(recorders=3, gateways=1)
    proxy = Client(cluster)

    def status(path, caller):
        return proxy.send("GET", path, Authorization="", **{"X-Real-IP": caller}).status

    assert any(status(path, "10.0.0.1") == 429 for _ in range(100_000))
    for _ in range(1500):  # More than a burst.
        status(path, "10.0.0.1")
        assert status("/health", "10.0.0.1") == 200
    for number in range(200):
        for _ in range(5):
            status(path, "10.0.0.1")
        assert status("/", f"10.0.1.{number}") == 200
