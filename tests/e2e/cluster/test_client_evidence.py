"""What clients sent has one copy. Whatever shows or keeps it must say when some may be missing."""
import json
import os
import signal

from api_client import Client
from ashfall import start_bots, start_room
from harness import BIN, wait_until
from recordings import Recorded


def test_a_list_of_screenshots_says_that_a_recorder_is_silent(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    room = start_room(cluster, "--first-storm-s", 999)
    start_bots(cluster, room, "--players", 1, "--screenshot-clients", 1).wait_for("screenshot")
    listing = ["clients", room.session, "--list"]
    wait_until(lambda: cluster.json(*listing, code=None).get("screenshots"), "one is stored")
    wait_until(lambda: cluster.json(*listing)["silent_recorders"] == 0, "all answer in time")

    cluster.recorders[0].kill()
    assert "cannot be heard" in cluster.tickrec(*listing).stderr
    steps = f"sessions/{room.session}/timeline?first=0&last=1"
    assert Client(cluster).json("GET", steps)["silent_recorders"] == 1


def test_a_desk_that_reaches_only_the_gateway_lists_screenshots_and_says_what_it_lacks(lan):
    server, desk = lan.add("server"), lan.add("desk")
    server.shell("tickrec init . --gateways server:7400")
    for machine in (server, desk):
        machine.env.update(TICKREC_CONFIG=f"{server.folder}/operator.toml", TICKREC_COPIES="1")
    server.start("tickrec gateway --config server.toml --listen 0.0.0.0:7400 --data /srv/gateway")
    # The desk has a loopback of its own, where nothing listens.
    server.start("tickrec recorder --config server.toml --listen 127.0.0.1:7410 --data /srv/data")
    room = server.start("synthetic-room --config room.toml --port 7000")
    session = wait_until(lambda: [e["session"] for e in room.events() if "session" in e],
                         "the room has started")[0]
    server.start("sh -c 'sleep infinity | synthetic-bots --port 7000 --players 1"
                 " --screenshot-clients 1 --screenshot-kb 1'")

    def ask(machine, command):
        return json.loads(machine.shell(f"tickrec {command} --json", code=None).stdout)
    listing = f"clients {session} --list"
    stored = wait_until(lambda: ask(server, listing).get("screenshots"), "one is stored")
    wait_until(lambda: ask(server, f"show {session}").get("report"), "a report is stored")

    def list_from_desk():
        answer = ask(desk, listing)
        return answer if stored[0] in answer.get("screenshots", []) else None
    # Its drops are in that report.
    assert wait_until(list_from_desk, "the gateway lists it in time")["silent_recorders"] > 0


def test_an_export_and_its_import_have_the_screenshots_that_no_hold_has_yet(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1)
    room = start_room(cluster, "--first-storm-s", 999)
    os.mkfifo(orders := tmp_path / "orders")
    cluster.spawn("/bin/sh", "-c", f'exec "$@" <> {orders}', "-", BIN / "ashfall-bots", "--port",
                  room.port, "--players", 2, "--screenshot-clients", 2, "--stay-s", 0, "--commands")

    def shots(target):
        listed = cluster.json("clients", target, "--list", code=None).get("screenshots", [])
        return {(shot["client"], shot["step"]) for shot in listed}
    wait_until(lambda: len(shots(room.session)) > 3, "some are stored")
    orders.write_text("press 1 0 30\n")
    mark = room.wait_for("answer")[0]["mark"]
    uplink, = room.children()
    os.kill(uplink, signal.SIGSTOP)
    try:
        shown, file = shots(mark), tmp_path / "bug.tickrec"
        wait_until(lambda: cluster.json("export", mark, "-o", file, code=None)["gaps"] == [],
                   "all answer in time")
    finally:
        os.kill(uplink, signal.SIGCONT)
    assert shown and shots(file) >= shown
    cluster = make_cluster(recorders=3, gateways=1)
    assert shots(cluster.json("import", file)["mark"]) >= shown


def test_a_mark_by_command_keeps_the_reports_that_name_drops(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    session = Recorded(cluster, steps=200).session
    wait_until(lambda: cluster.json("show", session)["report"], "its report is stored")
    mark = cluster.json("mark", session)["id"]
    # The room had no client that uploads, so that hold has only the report.
    wait_until(lambda: "clients" in [h["purpose"] for h in cluster.json("show", mark)["holds"]],
               "it has the hold", 30)
