"""The client library on Linux, and on Windows under Wine, as a player in a real room."""
import contextlib
import json
import os
import random
import re
import select
import signal
import socket
import struct
import subprocess
import tempfile
from pathlib import Path

import pytest

from ashfall import start_room
from harness import BIN, BUILD, PATIENCE_S, SOURCE, clean_environment, run, wait_until

WINDOWS = BUILD / "windows"
pytestmark = pytest.mark.skipif("TICKREC_TEST_WINDOWS" not in os.environ,
                                reason="./run windows runs it")
HELLO, INPUT, WELCOME, MESSAGE = 1, 2, 6, 7  # See games/ashfall/wire/packet.hpp.
MAX_IMAGE_BYTES = 4 << 20


@pytest.fixture(scope="module", autouse=True)  # Before any player joins: it takes seconds.
def wine():
    """The environment for a Wine of its own."""
    with tempfile.TemporaryDirectory() as home:
        env = clean_environment(home, WINEPREFIX=f"{home}/wine", WINEDEBUG="-all",
                                WINEDLLOVERRIDES="mscoree,mshtml=", TMPDIR=home)
        run("wineboot", "--init", env=env)
        yield env
        run("wineserver", "--kill", env=env, code=None)
        run("wineserver", "--wait", env=env)


class Client:
    """tests/client/scripted_client.cpp. Its .status is None once it has ended."""

    def __init__(self, command, env, file, ticket):
        self.file, self.log = file, file.with_suffix(".log")
        file.write_bytes(ticket)
        with open(self.log, "wb") as log:
            self.process = subprocess.Popen([*command, file], env=env, stdin=subprocess.PIPE,
                                            stdout=subprocess.PIPE, stderr=log, text=True)
        self.read_status()

    def read_status(self):
        assert select.select([self.process.stdout], [], [], 2 * PATIENCE_S)[0], "a call hangs"
        self.status = json.loads(self.process.stdout.readline() or "null")
        return self.status

    def call(self, name, number=0, data=b""):
        self.file.write_bytes(data)
        print(name, number, file=self.process.stdin, flush=True)
        assert self.read_status(), self.log.read_text()
        return self.status

    def finish(self):
        return self.call("finish", 1000 * PATIENCE_S)

    def close(self):
        self.process.communicate(timeout=PATIENCE_S)
        return self.process.returncode


@pytest.fixture(params=["linux", "windows"])
def open_client(request, tmp_path):
    command, env, clients = [BIN / "scripted-client"], None, []
    if request.param == "windows":
        command, env = ["wine", WINDOWS / "scripted-client.exe"], request.getfixturevalue("wine")

    def opened(ticket):
        clients.append(Client(command, env, tmp_path / f"client-{len(clients)}.bytes", ticket))
        return clients[-1]
    yield opened
    for client in clients:
        client.process.kill()
        client.process.wait()


class Player:
    """The game's own connection to the room."""

    def __init__(self, room):
        self.room, self.socket = room, socket.socket(type=socket.SOCK_DGRAM)
        self.socket.settimeout(PATIENCE_S)
        self.socket.connect(("127.0.0.1", room.port))
        self.send(HELLO, 1, b"tester")
        self.number, self.ticket = self.receive(WELCOME)

    def send(self, kind, number, body):
        self.socket.send(struct.pack("<BQ", kind, number) + body)

    def receive(self, kind):
        packets = (self.socket.recv(1 << 16) for _ in range(1000))
        packet = next(packet for packet in packets if packet[0] == kind)
        return int.from_bytes(packet[1:9], "little"), packet[9:]


@pytest.fixture
def player(cluster):
    joined = Player(start_room(cluster, "--first-storm-s", 999))
    with joined.socket:
        yield joined


def ticket_to(address):
    """With zeroes for its session, client and key."""
    return bytes(16 + 4 + 32) + bytes([len(address)]) + address.encode()


def view_at(cluster, player, step):
    view, = cluster.json("clients", player.room.session, "--step", step, "--client", player.number,
                         "--out", cluster.folder)["clients"]
    return view


def end_room(cluster, player):
    assert player.room.stop() == 0
    wait_until(lambda: not cluster.json("show", player.room.session, code=None).get("live", True),
               "its last report is stored")


@contextlib.contextmanager
def paused(pid, then=signal.SIGCONT):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, then)


def test_frames_and_screenshots_match_the_rooms_steps(cluster, player, open_client):
    player.send(INPUT, 1, b"\x7f\0\0\0")
    messages = [player.receive(MESSAGE) for _ in range(40)]
    client = open_client(player.ticket)
    client.call("sent", 1, b"\x7f\0\0\0")
    for step, message in messages:
        client.call("received", step, message)
        client.call("frame", step)
    first, last = messages[0][0], messages[-1][0]
    images = {first: b"\r\n\x1a\0", last: random.Random(1).randbytes(MAX_IMAGE_BYTES)}
    client.call("screenshot", first, images[first])
    client.finish()  # Or the large one would go first, and fill this client's quota.
    client.call("mark_screenshot", last, images[last])
    client.call("screenshot", first + 1, bytes(MAX_IMAGE_BYTES + 1))
    assert client.finish() == {"connected": True, "cause": "too_large",
                               "frames": {"offered": 40, "stored": 40, "dropped": 0},
                               "screenshots": {"offered": 3, "stored": 2, "dropped": 1}}
    assert client.close() == 0
    end_room(cluster, player)

    for step, image in images.items():
        view = view_at(cluster, player, step)
        assert Path(view["screenshot"]["file"]).read_bytes() == image
        assert view["frames"] >= 1 and view["foreign_messages"] == 0
        assert {message["fate"] for message in view["messages"]} == {"arrived"}
    assert [sent["fate"] for sent in view_at(cluster, player, first)["sent"]] == ["arrived"]


def test_an_upload_outlives_a_crashed_uplink(cluster, player, open_client):
    step, _ = player.receive(MESSAGE)
    client = open_client(player.ticket)
    client.call("frame", step)
    assert client.finish()["connected"]
    image = random.Random(2).randbytes(1 << 20)
    with paused(player.room.children()[0], then=signal.SIGKILL):
        client.call("mark_screenshot", step, image)
    assert client.finish()["screenshots"] == {"offered": 1, "stored": 1, "dropped": 0}
    end_room(cluster, player)
    assert Path(view_at(cluster, player, step)["screenshot"]["file"]).read_bytes() == image


def test_a_stalled_link_holds_up_no_call_and_sheds_routine_images(cluster, player, open_client):
    step, *later = sorted({player.receive(MESSAGE)[0] for _ in range(30)})
    client = open_client(player.ticket)
    client.call("frame", step)
    assert client.finish()["connected"]
    image = random.Random(3).randbytes(MAX_IMAGE_BYTES)
    with paused(player.room.children()[0]):
        client.call("mark_screenshot", step, image)
        for each in later[:12]:
            status = client.call("screenshot", each, b"routine")
    # Eight may wait. Had the system taken all of the large one, some would have followed it.
    assert (status["screenshots"]["dropped"], status["cause"]) == (5, "client_link")
    status = client.finish()
    # Until the large one is stored, it fills this client's quota.
    assert status["cause"] in ("client_link", "client_quota")
    assert status["screenshots"]["stored"] + status["screenshots"]["dropped"] == 13
    end_room(cluster, player)
    assert Path(view_at(cluster, player, step)["screenshot"]["file"]).read_bytes() == image


def test_a_refused_connection_is_noticed_and_nothing_counts_as_stored(open_client):
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        client = open_client(ticket_to(f"127.0.0.1:{deaf.getsockname()[1]}"))
        client.call("screenshot", 1, b"image")
        wait_until(lambda: client.call("poll") and "cannot reach" in client.log.read_text(),
                   "it warns")
        status = client.call("finish", 50)
    assert "does not answer" not in client.log.read_text()
    assert not status["connected"] and status["cause"] == "client_link"
    assert status["screenshots"] == {"offered": 1, "stored": 0, "dropped": 1}


def test_a_malformed_ticket_opens_nothing(open_client):
    for ticket in [b"", ticket_to("127.0.0.1:1")[:-1], ticket_to("127.0.0.1:65536")]:
        client = open_client(ticket)
        assert client.close() == 2 and "the ticket is malformed" in client.log.read_text()


def test_the_unit_tests_pass_on_windows(wine):
    assert re.search(r"PASSED  \] [1-9]", run("wine", WINDOWS / "client_test.exe", env=wine).stdout)


def test_the_dll_exports_just_the_header_and_needs_only_windows():
    table = run("x86_64-w64-mingw32-objdump", "-p", WINDOWS / "tickrec_client.dll", env=None).stdout
    header = (SOURCE / "include/tickrec/client.h").read_text()
    assert set(re.findall(r"^\t\[ *\d+\] (\w+)$", table, re.M)) == set(
        re.findall(r"(tickrec_client_\w+)\(", header))
    assert {"ws2_32"} < set(re.findall(r"dll name: (\S+)\.dll", table.lower())) <= {
        "advapi32", "bcrypt", "crypt32", "kernel32", "msvcrt", "user32", "ws2_32"}
