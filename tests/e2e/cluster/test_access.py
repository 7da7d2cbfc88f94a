"""Who may do what, on real servers. test_api.py has the same for the HTTP API."""
import contextlib
import json
import os
import re
import shutil
import socket
import ssl
import struct
import threading
import time

import pytest

from access import connect, issue
from harness import COULD_NOT_RUN, wait_until
from recordings import Recorded, wait_for_step
from wire import ANSWERED, DENIED, Caller, endpoint

ROLES = {"room", "engineer", "operator", "server"}
EDITORS = ROLES - {"room"}
READERS = EDITORS | {"viewer"}
ALLOWED = {
    "recorder": {
        "Ping": ROLES | READERS, "ListHolds": READERS, "WeighMarks": READERS,
        "ConfirmHolds": {"server"},
        "CopyHolds": {"server"}, "CopySession": {"server"}, "DropSpares": {"server"},
        "Place": ROLES, "Find": READERS, "Survey": READERS, "Gossip": {"server"},
        "Announce": {"server"}, "AskRegistrar": {"server"}, "SurveyArc": {"server"},
        "PlaceNear": {"server"}, "GetLoad": {"server"}, "ReportNow": {"server"},
        "ListRevocations": {"server"}, "WhichHolds": {"server"}, "CatchUp": {"server"},
        "ReadLedger": READERS, "GetStanding": READERS, "ledger.FindLedger": READERS,
        "ledger.Canvass": {"server"}, "ledger.Submit": {"server"}, "ledger.Pull": {"server"},
        "ledger.Watch": {"server"}, "Enlist": {"server"}, "ListWorkers": READERS,
        "FindDelegates": {"server"}, "Relay": {"server"}, "ReportDirectly": {"server"},
        "Attend": {"server"}, "CheckWorker": {"server"},
        "ledger.WatchMany": {"server"}, "ledger.RelayWatch": {"server"},
        "ledger.RenewLease": {"server"}, "AwaitVouch": READERS,
        "ledger.ConfirmMove": set(), "ledger.Rebuild": set()},  # Not without the cluster's key.
    "gateway": {
        "Place": ROLES, "LocateMark": READERS, "LocateSteps": READERS, "SearchMarks": READERS,
        "DescribeMark": READERS, "SearchSessions": READERS, "DescribeSession": READERS,
        "EditMark": EDITORS, "GetStatus": READERS, "ListWorkers": READERS,
        "ReleaseMarks": {"engineer", "operator"}, "Drain": {"operator"},
        "ReleaseMatching": {"engineer", "operator"}, "RestoreMarks": {"engineer", "operator"},
        "GetVersion": READERS, "NoteSaved": EDITORS, "Find": READERS,
        "RevokeToken": {"operator"}, "Inventory": {"server"}, "Roster": {"server"},
        "Enlist": {"server"}, "ListForgotten": {"server"}, "ledger.NameWitnesses": {"server"},
        "Bundle": {"server"}, "Attend": {"server"},
        "ListRules": READERS, "ChangeRule": {"engineer", "operator"},
        "ListHooks": {"operator"}, "ChangeHook": {"operator"}, "TestHook": {"operator"},
        "ListQuotas": READERS, "SetQuota": {"operator"}, "RenewToken": set()},
    "worker": {"Query": READERS, "Probe": READERS, "StillWaiting": READERS, "Verify": {"server"}},
}


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(workers=1)


def test_each_role_may_make_its_own_calls_and_no_other(cluster):
    for role in ROLES | READERS:
        token = issue(cluster, role)["token"]
        for kind, calls in ALLOWED.items():
            caller = connect(cluster.servers[f"{kind}-1"], token)
            admitted = {name for name in calls if caller.call(name)[0] != DENIED}
            assert admitted == {name for name, roles in calls.items() if role in roles}, role


def test_a_viewer_reads_everything_and_changes_nothing(cluster, tmp_path):
    room = Recorded(cluster, 100, steps=200)
    [mark], token = room.marks, issue(cluster, "viewer")["token"]
    for words in (["status"], ["marks"], ["sessions"], ["show", mark], ["show", room.session],
                  ["rerun", mark], ["rerun", room.session, "--step=50"],
                  ["rule", "list"], ["export", mark, "-o", tmp_path / "a.tickrec"]):
        cluster.tickrec(*words, "--token", token)
    for words in (["edit", mark, "--owner=me"], ["release", mark], ["release", "--undo", mark],
                  ["mark", room.session], ["import", tmp_path / "a.tickrec"]):
        refused = cluster.tickrec(*words, "--token", token, code=COULD_NOT_RUN)
        assert "has the role viewer" in refused.stderr, words
    recorder = connect(cluster.recorders[0], token)
    for call in ("Store", "Keep", "Append", "Borrow", "OfferStripe", "Remake"):
        assert recorder.call(call)[0] == DENIED, call
    worker = connect(cluster.workers[0], token)
    assert worker.call("Query", {4: b"a library"})[0] == DENIED
    assert worker.call("Query", {10: b"a play", 11: token.encode()})[0] == DENIED
    assert cluster.json("marks")["total"] == 1


def test_nobody_else_can_spoil_a_rooms_session_or_mark(cluster):
    room = Recorded(cluster, 100, steps=200)
    session, mark = bytes.fromhex(room.session), bytes.fromhex(room.marks[0])
    hold = os.urandom(16)
    end_session = ("Store", {1: {1: session}})
    release = ("Append", {1: {1: mark}})
    edit = ("Append", {2: {1: b"id", 2: mark, 3: b"status"}})
    attempts = {
        "engineer": [end_session, release, edit],
        "room": [end_session, release, edit, ("ListPieces", {1: session}),
                 ("Append", {1: {1: mark, 2: hold}}),
                 ("Append", {1: {1: mark, 2: hold}, 3: session}),
                 ("Keep", {1: {1: hold, 3: {1: mark, 2: session}, 4: {1: session}}})]}
    for role, calls in attempts.items():
        token = issue(cluster, role)["token"]
        for recorder in cluster.recorders:  # Some hold the mark, and some have never heard of it.
            caller = connect(recorder, token)
            for name, fields in calls:
                assert caller.call(name, fields)[0] == DENIED, (role, name, fields)
    assert cluster.json("rerun", room.marks[0])["verdict"] == "identical"


def ticket_from(room):
    """Asks as a tester's client does; games/synthetic/wire.hpp has the packets."""
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.connect(("127.0.0.1", room.wait_for("started")[0]["port"]))

        def answer():
            client.send(struct.pack("<I", 1))
            packet = client.recv(1000)
            return len(packet) > 100 and packet[8:8 + struct.unpack_from("<I", packet, 4)[0]]
        return wait_until(answer, "the room sends a ticket")


def test_a_testers_ticket_opens_no_server_and_its_uplink_wants_the_key(cluster):
    ticket = ticket_from(cluster.room())
    for server in cluster.servers.values():
        for token in [ticket, b"tickrec1-" + ticket.hex().encode()]:
            assert connect(server, token).call("Ping")[0] == DENIED

    uplink = endpoint(re.search(rb"127\.0\.0\.1:\d+$", ticket)[0].decode())
    keyless = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    keyless.check_hostname, keyless.verify_mode = False, ssl.CERT_NONE
    with socket.create_connection(uplink) as connection, pytest.raises(OSError):
        keyless.wrap_socket(connection)


def test_no_token_another_clusters_and_a_newer_wire_are_refused(cluster, tmp_path):
    cluster.tickrec("init", tmp_path / "other", "--gateways", cluster.gateways[0].listen)
    foreign = cluster.json("token", "x", "--role", "server", "--dir", tmp_path / "other")["token"]
    good = issue(cluster, "server")["token"]
    for server in cluster.servers.values():
        for token, version, complaint in [("", 1, "no token"), (good[:40], 1, "malformed"),
                                          (foreign, 1, "not from this cluster"),
                                          (good, 2, "wire version 1, not 2; upgrade")]:
            cause, text = connect(server, token, version=version).call("Ping")
            assert cause == DENIED and complaint in text


def test_a_token_expires_on_an_open_connection(cluster):
    def connected():
        caller = connect(cluster.recorders[0], issue(cluster, "room", "--expires", "3s")["token"])
        return caller.call("Ping")[0] == ANSWERED and caller
    caller = wait_until(connected, "a token is used in time")
    wait_until(lambda: "has expired" in caller.call("Ping")[1], "it expires")


def test_a_revocation_reaches_every_server_and_outlives_them_all(cluster):
    revoked, kept = issue(cluster, "engineer"), issue(cluster, "engineer")
    callers = [connect(server, revoked["token"]) for server in cluster.servers.values()]
    assert all(caller.call("Ping")[0] != DENIED for caller in callers)
    cluster.tickrec("revoke", revoked["id"])
    for caller in callers:
        wait_until(lambda: "revoked" in caller.call("Ping")[1], "an open connection is refused")

    for server in cluster.servers.values():
        server.kill()
    for server in cluster.servers.values():
        server.start()
    cluster.wait_ready()
    assert "revoked" in cluster.tickrec("marks", "--token", revoked["token"],
                                        code=COULD_NOT_RUN).stderr
    for server in cluster.servers.values():
        wait_until(lambda: "revoked" in connect(server, revoked["token"]).call("Ping")[1],
                   f"{server.name} has learnt it again")
        assert connect(server, kept["token"]).call("Ping")[0] != DENIED


def test_a_room_with_a_revoked_token_saves_nothing(cluster):
    issued = issue(cluster, "room")
    cluster.tickrec("revoke", issued["id"])
    for server in cluster.recorders:
        wait_until(lambda: connect(server, issued["token"]).call("Ping")[0] == DENIED, "it knows")
    room = cluster.room("--mark", 10, TICKREC_TOKEN=issued["token"])
    wait_for_step(room, 90)
    assert not any(answer.get("mark") for answer in room.events("answer"))
    assert cluster.json("sessions")["sessions"] == []


class Wiretap:
    """Every packet to or from a machine."""
    EVERY_PROTOCOL = 3

    def __init__(self, machine):
        self.seen, self.listening = bytearray(), True
        self.tap = machine.socket(socket.AF_PACKET, socket.SOCK_RAW)
        self.tap.bind(("eth0", self.EVERY_PROTOCOL))
        self.tap.settimeout(0.2)
        self.thread = threading.Thread(target=self.listen, daemon=True)
        self.thread.start()

    def listen(self):
        while self.listening:
            with contextlib.suppress(TimeoutError):
                self.seen += self.tap.recv(1 << 17)

    def finish(self):
        self.listening = False
        self.thread.join()
        return self.seen


def test_everything_off_loopback_is_encrypted(lan):
    server, desk = lan.add("server"), lan.add("desk")
    for name in ["studio", "other"]:
        desk.shell(f"tickrec init {name} --gateways server:7400")
    shutil.copy(desk.folder / "studio/server.toml", server.folder)
    server.env.update(TICKREC_CONFIG="server.toml", TICKREC_COPIES="1")
    server.start("tickrec gateway --listen 0.0.0.0:7400 --data /srv/gateway")
    server.start("tickrec recorder --listen 0.0.0.0:7410 --data /srv/recorder")
    desk.env.update(TICKREC_CONFIG="studio/operator.toml", TICKREC_COPIES="1")
    token = json.loads(desk.shell("tickrec token me --dir studio --json").stdout)["token"]

    wiretap = Wiretap(desk)
    room = desk.start("synthetic-room --config studio/room.toml --mark 30 --note a-hidden-note")
    mark = room.wait_for("answer")[0]["mark"]
    assert "a-hidden-note" in desk.shell(f"tickrec show {mark}; tickrec rerun {mark}").stdout
    seen = wiretap.finish()
    assert len(seen) > 10_000
    assert b"a-hidden-note" not in seen and b"tickrec" not in seen

    def dial(port):
        connection = desk.socket()
        connection.connect((server.ip, port))
        return connection
    trusting = ssl.create_default_context(cafile=desk.folder / "studio/authority.pem")
    trusting.check_hostname = False
    for port, name in [(7400, "GetStatus"), (7410, "Ping")]:
        assert Caller(trusting.wrap_socket(dial(port)), token).call(name)[0] == ANSWERED
        with pytest.raises(ConnectionError):
            Caller(dial(port), token).call(name)

    impostor = desk.shell("tickrec marks --config other/operator.toml", code=COULD_NOT_RUN)
    assert "certificate is not from this cluster" in impostor.stderr


def test_a_mistyped_or_foreign_id_is_refused_and_a_file_is_taken(cluster, tmp_path):
    issued = issue(cluster, "engineer")
    cluster.tickrec("init", tmp_path / "other", "--gateways", cluster.gateways[0].listen)
    wrong = [cluster.json("token", "x", "--dir", tmp_path / "other")["id"]]
    for place in [0, 15, 19]:
        digit = "1" if issued["id"][place] == "0" else "0"
        wrong.append(issued["id"][:place] + digit + issued["id"][place + 1:])
    for token_id in wrong:
        assert "mistyped" in cluster.tickrec("revoke", token_id, code=COULD_NOT_RUN).stderr
    cluster.tickrec("marks", "--token", issued["token"])

    (tmp_path / "leaver.toml").write_bytes(issued["settings"].replace("\n", "\r\n").encode())
    assert "on every recorder" in cluster.tickrec("revoke", tmp_path / "leaver.toml").stdout
    for recorder in cluster.recorders:
        assert connect(recorder, issued["token"]).call("Ping")[0] == DENIED


def test_revoke_fails_while_most_machines_have_not_heard(make_cluster):
    cluster = make_cluster(recorders=7)
    token_id = issue(cluster, "engineer")["id"]
    for recorder in cluster.recorders[3:]:
        recorder.kill()
    said = cluster.tickrec("revoke", token_id, code=COULD_NOT_RUN).stderr
    assert "nothing was changed" in said and cluster.recorders[5].listen in said


def test_status_warns_before_a_servers_token_expires_and_names_it_afterwards(cluster):
    def warnings_once_shown(life):
        token = issue(cluster, "server", "--expires", life, name="fleet")["token"]
        for gateway in cluster.gateways:
            connect(gateway, token).call("GetStatus")
        return " ".join(cluster.json("status")["warnings"])
    assert "fleet" not in warnings_once_shown("40d")
    assert "'fleet' expires in 20 days" in warnings_once_shown("20d")
    wait_until(lambda: "'fleet' has expired" in warnings_once_shown("1s"), "it is named")


def test_a_renewed_token_lasts_as_long_as_the_first(cluster):
    for role, days in [("server", 730), ("room", 730), ("engineer", 90)]:
        assert round((issue(cluster, role)["expires_unix_ms"] / 1000 - time.time()) / 86400) == days


def start_gateway_with_revoked_file(lan):
    """Returns the sound server and the desk, once a command with a new file has refused it."""
    server, thief, desk = (lan.add(name) for name in ("server", "thief", "desk"))
    desk.shell("tickrec init studio --gateways server:7400 --copies 1\n"
               "tickrec token server --role server --dir studio > leaked.toml")
    shutil.copy(desk.folder / "studio/server.toml", server.folder)
    shutil.copy(desk.folder / "leaked.toml", thief.folder)
    server.env["TICKREC_CONFIG"], desk.env["TICKREC_CONFIG"] = "server.toml", "studio/operator.toml"
    server.start("tickrec gateway --listen 0.0.0.0:7400 --data /srv/gateway --gateways thief:7400")
    server.start("tickrec recorder --listen 0.0.0.0:7410 --data /srv/recorder")
    wait_until(lambda: "1 of 1" in desk.shell("tickrec status", code=None).stdout, "it is up")
    assert "revoked_certificates" in desk.shell("tickrec revoke leaked.toml").stderr
    desk.shell("tickrec token ana --dir studio > ana.toml")

    thief.start("tickrec gateway --config leaked.toml --listen 0.0.0.0:7400 --data /srv/gateway")
    asking = "tickrec marks --config ana.toml --gateways thief:7400"
    wait_until(lambda: "certificate was revoked" in desk.shell(asking, code=COULD_NOT_RUN).stderr,
               "the command turns it down")
    return server, desk


def test_a_command_with_an_older_file_refuses_a_revoked_certificate(lan):
    _, desk = start_gateway_with_revoked_file(lan)
    said = desk.shell("tickrec marks --gateways thief:7400", code=None).stderr
    assert "certificate was revoked" in said


def test_another_machine_learns_of_a_revoked_certificate_from_any_sound_server(lan):
    _, desk = start_gateway_with_revoked_file(lan)
    laptop = lan.add("laptop")
    shutil.copy(desk.folder / "studio/operator.toml", laptop.folder)
    laptop.env["TICKREC_CONFIG"] = "operator.toml"
    laptop.shell("tickrec marks")
    said = laptop.shell("tickrec marks --gateways thief:7400", code=COULD_NOT_RUN).stderr
    assert "certificate was revoked" in said


def test_nobody_shows_a_token_to_a_server_whose_certificate_is_revoked(lan):
    server, _ = start_gateway_with_revoked_file(lan)
    lured = server.start("tickrec recorder --listen 0.0.0.0:7412 --data /srv/lured "
                         "--gateways server:7400,thief:7400")
    wait_until(lambda: "certificate was revoked" in lured.log.read_text(), "a recorder does too")
