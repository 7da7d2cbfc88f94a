"""Servers that are known by name, when name servers fail. The name servers are mocks in a Lan."""
import json
import socket
import struct
import threading
import time

import pytest

from harness import COULD_NOT_RUN, wait_until

RECORDERS = ["recorder-1", "recorder-2", "recorder-3"]


class NameServer:
    """Answers from .names, or while .alive is false takes each question and says nothing."""

    def __init__(self, machine, ip, names):
        self.ip, self.names, self.alive, self.closed = ip, names, True, False
        self.socket = machine.socket(kind=socket.SOCK_DGRAM)
        self.socket.bind((ip, 53))
        self.socket.settimeout(0.1)
        self.thread = threading.Thread(target=self.serve)
        self.thread.start()

    def serve(self):
        while not self.closed:
            try:
                query, asker = self.socket.recvfrom(512)
            except TimeoutError:
                continue
            if self.alive:
                self.socket.sendto(self.answer(query), asker)

    def answer(self, query):
        question = query[12:query.index(0, 12) + 5]
        ips = self.names.get(question[1:1 + question[0]].decode(), "").split()
        wants_ipv4 = question[-4:-2] == b"\0\1"
        records = [struct.pack("!HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(ip)
                   for ip in ips if wants_ipv4]
        head = struct.pack("!5H", 0x8180 if ips else 0x8183, 1, len(records), 0, 0)
        return query[:2] + head + question + b"".join(records)

    def close(self):
        self.closed = True
        self.thread.join()
        self.socket.close()


class Site:
    """A gateway and three recorders, and a room's machine that must ask two name servers."""

    def __init__(self, lan):
        self.servers, self.room = lan.add("servers"), lan.add("room")
        names = dict.fromkeys(["gateway", *RECORDERS], self.servers.ip)
        self.name_servers = [NameServer(self.room, f"127.0.0.{n}", names) for n in (53, 54)]
        # libc then waits longer for a dead name server than any call waits for its answer.
        (self.room.folder / "resolv.conf").write_text(
            "".join(f"nameserver {s.ip}\n" for s in self.name_servers) + "options timeout:30\n")
        self.room.shell("mount --bind resolv.conf /etc/resolv.conf")
        (self.servers.folder / "hosts").write_text(f"{self.servers.ip} {' '.join(names)}\n")
        self.servers.shell("mount --bind hosts /etc/hosts; tickrec init . --gateways gateway:7400")
        self.servers.start("tickrec gateway --config server.toml --listen 0.0.0.0:7400 --data g")
        self.recorders = [
            self.servers.start(f"tickrec recorder --config server.toml --machine {name}"
                               f" --data {name} --listen 0.0.0.0:{port} --advertise {name}:{port}"
                               f" --budget 1GB --http 127.0.0.1:{port + 100}")
            for port, name in enumerate(RECORDERS, 7410)]
        wait_until(self.all_up, "every recorder is up")

    def all_up(self):
        done = self.servers.shell("tickrec status --json --config operator.toml", code=None)
        return sum(bool(r["up"]) for r in json.loads(done.stdout).get("recorders", [])) == 3

    def on_room(self, command, config):
        return f"TICKREC_CONFIG={self.servers.folder}/{config}.toml {command}"

    def status(self, **options):
        return self.room.shell(self.on_room("tickrec status", "operator"), **options)


@pytest.fixture
def site(lan):
    made = Site(lan)
    yield made
    for name_server in made.name_servers:
        name_server.close()


def expect_press_and_rerun(site):
    room = site.room.start(site.on_room("synthetic-room --steps 9000 --mark 30", "room"))
    [answer] = room.wait_for("answer")
    assert len(answer["holders"]) == 3
    rerun = site.room.shell(site.on_room(f"tickrec rerun {answer['mark']}", "operator"))
    assert "Identical" in rerun.stdout


def test_a_press_is_saved_and_rerun_with_the_first_name_server_dead(site):
    site.name_servers[0].alive = False
    expect_press_and_rerun(site)


def test_a_host_whose_first_address_is_silent_is_reached_at_its_second(site):
    # Packets for it leave, and nobody takes them. libc puts it first, as nearest to the room's.
    silent = "10.0.0.3"
    site.room.shell(f"ip neighbour add {silent} lladdr 02:00:00:00:00:99 dev eth0")
    names = site.name_servers[0].names
    names.update(dict.fromkeys(names, f"{silent} {site.servers.ip}"))
    assert site.room.shell("getent ahosts gateway").stdout.startswith(silent)
    assert "3 of 3" in site.status().stdout
    expect_press_and_rerun(site)


# libc says that the name does not exist when a later source, such as the hosts file, lacks it.
@pytest.mark.parametrize("fault", ["silent", "no such name"])
def test_a_room_remembers_addresses_while_every_name_server_is_dead(site, fault):
    presses = " ".join(map(str, range(30, 9000, 90)))
    room = site.room.start(site.on_room(f"synthetic-room --steps 9000 --mark {presses}", "room"))
    room.wait_for("answer")
    for name_server in site.name_servers:
        name_server.alive = fault != "silent"
        name_server.names.clear()
    time.sleep(1.5)  # An answer is used for a second without asking again.
    for recorder in site.recorders:
        recorder.kill()
    answered = len(room.events("answer")) + 1  # One answer may be on its way.
    for recorder in site.recorders:
        recorder.start()
    assert len(room.wait_for("answer", answered + 1)[-1]["holders"]) == 3


def test_a_room_follows_a_name_whose_old_address_leads_to_another_recorder(site):
    presses = " ".join(map(str, range(30, 9000, 90)))
    room = site.room.start(site.on_room(f"synthetic-room --steps 9000 --mark {presses}", "room"))
    room.wait_for("answer")
    names = site.name_servers[0].names
    del names["recorder-3"]
    site.recorders[2].kill()

    def serve_at(ip, name, data):
        site.servers.start(f"tickrec recorder --config server.toml --machine {name} --data {data}"
                           f" --listen {ip}:7412 --advertise {name}:7412 --budget 1GB"
                           f" --http {ip}:7512")

    # The room remembers this address for recorder-3. What answers there now is no third machine.
    serve_at(site.servers.ip, "recorder-2", "other")
    wait_until(lambda: site.room.shell("ss -Htn state established dport = :7412").stdout,
               "the room has called the old address")
    answered = len(room.events("answer")) + 1  # One answer may be on its way.
    site.servers.shell("ip address add 10.0.0.99/24 dev eth0")
    serve_at("10.0.0.99", "recorder-3", "recorder-3")
    names["recorder-3"] = "10.0.0.99"
    assert len(room.wait_for("answer", answered + 1)[-1]["holders"]) == 3


def test_a_name_that_does_not_exist_is_reported_as_that(site):
    del site.name_servers[0].names["gateway"]
    assert "gateway:7400: could not look up its name" in site.status(code=COULD_NOT_RUN).stderr
