"""What clients sent has one copy. Whatever shows or keeps it must say when some may be missing."""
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
