"""A running cluster of the last release is upgraded one server at a time, under load.

TICKREC_TEST_OLD_BUILD names a build of that release, which `./run test` makes.
test_stored_folder.py needs none.
"""
import itertools
import json
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from api_client import Client
from harness import BIN, COULD_NOT_RUN, Cluster, run, wait_until
from recordings import Recorded
from test_backup import back_up, record, recover
from test_suite import Damage
from workshop import Workshop

OLD_BUILD = os.environ.get("TICKREC_TEST_OLD_BUILD")
OLD_BIN = Path(OLD_BUILD or "") / "bin"
MOST_ROUNDS = 400  # Of each kind of load. A mark takes 1,000 edits.

pytestmark = pytest.mark.skipif(not OLD_BUILD, reason="TICKREC_TEST_OLD_BUILD is not set")


class Load:
    """Old and new programs take turns to press F8, re-run, edit and release."""

    def __init__(self, cluster, kept, edited, spare):
        self.cluster, self.over = cluster, threading.Event()
        self.saved, self.released, self.tried, self.tickets = [], [], [], [""]
        self.pool = ThreadPoolExecutor()
        self.jobs = [self.pool.submit(self.repeat, *job) for job in (
            [self.press], [self.rerun, kept], [self.edit, edited], [self.release, list(spare)])]

    def repeat(self, job, *arguments):
        for turn, folder in zip(range(MOST_ROUNDS), itertools.cycle([OLD_BIN, BIN])):
            if self.over.wait(0.1):
                break
            job(turn, folder, *arguments)

    def tickrec(self, folder, *words, **options):
        return run(folder / "tickrec", *words, env=self.cluster.env, **options)

    def press(self, _, folder):
        room = self.cluster.spawn(folder / "synthetic-room", "--steps=60", "--unpaced", "--mark=60")
        [answer] = room.wait_for("answer")
        assert answer.get("mark"), answer
        self.saved.append(answer["mark"])
        self.tickrec(folder, "rerun", answer["mark"])

    def rerun(self, _, folder, mark):
        self.tickrec(folder, "rerun", mark[:12])

    def edit(self, turn, folder, mark):
        if self.tickrec(folder, "edit", mark, "--ticket", turn, code=None).returncode == 0:
            self.tickets.clear()
        self.tickets.append(str(turn))

    def release(self, turn, folder, marks):
        if turn % 9 == 0 and marks:
            self.tried.append(marks.pop())
            if self.tickrec(folder, "release", self.tried[-1], code=None).returncode == 0:
                self.released.append(self.tried[-1])

    def wait_for_a_press(self):
        count = len(self.saved)
        wait_until(lambda: len(self.saved) > count + 1 or self.jobs[0].done(), "F8 goes on")

    def end(self):
        self.over.set()
        self.pool.shutdown()
        for job in self.jobs:
            job.result()


@pytest.mark.parametrize("order", ["ggrrrrrrw", "wrrrrrrgg", "rgrrwrrgr"])
def test_every_change_arrives_in_the_ledger_and_presses_and_reruns_go_on(tmp_path, request, order):
    cluster = Cluster(tmp_path / "cluster", recorders=6, gateways=2, workers=1)
    request.addfinalizer(cluster.close)
    for server in cluster.init().servers.values():
        server.arguments[0] = str(OLD_BIN / "tickrec")
        server.start()
    cluster.wait_for_ledger()
    kept, edited, gone, *spare = Recorded(cluster, *range(100, 240, 10), steps=240).marks
    stolen = tmp_path / "stolen.toml"
    stolen.write_text(cluster.tickrec("token", "thief", "--dir", cluster.folder).stdout)
    for change in (["edit", kept, "--owner=ana"], ["edit", kept, "--owner=bo"], ["release", gone],
                   ["revoke", stolen], ["drain", "recorder-3"]):
        run(OLD_BIN / "tickrec", *change, env=cluster.env)

    load = Load(cluster, kept, edited, spare)
    try:
        waiting = {"g": list(cluster.gateways), "r": list(cluster.recorders), "w": cluster.workers}
        for role in order:
            server = waiting[role].pop(0)
            server.stop()
            server.arguments[0] = str(BIN / "tickrec")
            server.start()
            cluster.wait_ready()
            load.wait_for_a_press()
            for gateway in cluster.gateways:
                owned = "marks", "--owner=bo", "--gateways", gateway.listen
                wait_until(lambda: cluster.json(*owned)["total"] == 1, "the edit is shown")
        wait_until(lambda: cluster.json("status")["ledger"]["confirmed"], "the ledger has it all")
    finally:
        load.end()

    for gateway in cluster.gateways:  # So that only the ledger knows.
        gateway.kill()
        gateway.start()
    cluster.wait_ready()
    marks = {mark["id"]: mark for mark in cluster.json("marks", "--limit=0")["marks"]}
    assert {kept, edited, *load.saved, *spare} - set(load.tried) <= set(marks)
    assert marks[edited]["facts"].get("ticket", "") in load.tickets
    assert [edit["value"] for edit in cluster.json("show", kept)["edits"]
            if edit["key"] == "owner"] == ["ana", "bo"]
    for mark in gone, *load.released:
        assert mark not in marks
        assert "released by operator" in cluster.tickrec("rerun", mark, code=COULD_NOT_RUN).stderr
    assert "revoked" in cluster.tickrec("marks", "--config", stolen, code=COULD_NOT_RUN).stderr
    assert [recorder["machine"] for recorder in cluster.json("status")["recorders"]
            if recorder["draining"]] == ["recorder-3"]
    cluster.tickrec("release", kept)
    assert json.loads(cluster.tickrec("release", "--undo", kept, "--json").stdout)["restored"]


def test_a_backup_through_an_old_gateway_has_the_revocations(tmp_path, request):
    cluster = Cluster(tmp_path / "cluster", recorders=3, gateways=1)
    request.addfinalizer(cluster.close)
    for server in cluster.init().servers.values():
        server.arguments[0] = str(OLD_BIN / "tickrec")
        server.start()
    cluster.wait_for_ledger()
    stolen = tmp_path / "stolen.toml"
    stolen.write_text(cluster.tickrec("token", "thief", "--dir", cluster.folder).stdout)
    revoked = cluster.tickrec("revoke", stolen).stdout
    cluster.tickrec("backup", tmp_path / "backup")
    [file] = (tmp_path / "backup").glob("revoked-*.json")
    [token] = json.loads(file.read_text())["tokens"]
    assert token in revoked


def test_a_mark_that_the_old_release_rebased_stands_only_for_the_check_of_that_time(
        make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1)
    bug, wind = Damage(cluster, Workshop(tmp_path), tmp_path), "int wind = 0;"
    second = json.loads(run(OLD_BIN / "tickrec", "rebase", bug.first, "--build", bug.game(wind, 0),
                            "--json", env=cluster.env).stdout)["mark"]
    wait_until(lambda: cluster.json("marks", "--status=fixed")["total"] == 2, "both are listed")
    cluster.tickrec("edit", second, *bug.check("> world.wind"))
    assert bug.batch(wind, 1, marks=2) == {second: "passed"}
    cluster.tickrec("edit", bug.first, *bug.check(">= 5"))
    assert bug.batch(wind, 1, marks=2) == {bug.first: "failed", second: "passed"}


def test_an_old_game_server_opens_rooms_once_its_machine_has_the_new_package(tmp_path, request):
    (tmp_path / "bin").mkdir()
    installed = shutil.copy(OLD_BIN / "tickrec", tmp_path / "bin")
    cluster = Cluster(tmp_path / "cluster", recorders=3, gateways=1, workers=1)
    request.addfinalizer(cluster.close)
    for server in cluster.init().servers.values():
        server.arguments[0] = installed
        server.start()
    cluster.wait_ready()

    def press():
        done = run(OLD_BIN / "synthetic-room", "--steps=60", "--unpaced", "--mark=60",
                   env={**cluster.env, "TICKREC_PROGRAM": installed})
        [answer] = [event for event in map(json.loads, done.stdout.splitlines())
                    if event["event"] == "answer"]
        run(installed, "rerun", answer["mark"], env=cluster.env)

    os.replace(shutil.copy(BIN / "tickrec", tmp_path), installed)
    press()
    for server in cluster.gateways + cluster.recorders + cluster.workers:
        server.stop()
        server.start()
        cluster.wait_ready()
        press()


def test_a_request_that_is_repeated_across_a_gateways_upgrade_gets_its_first_outcome(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    [mark], [gateway] = Recorded(cluster, 100, steps=200).marks, cluster.gateways
    change = {"status": "fixed", "request_id": "ci-run-977"}
    for folder in OLD_BIN, BIN:
        gateway.stop()
        gateway.arguments[0] = str(folder / "tickrec")
        gateway.start()
        cluster.wait_for_ledger()
        api = Client(cluster)
        change.setdefault("version", api.json("GET", "marks")["ledger"]["version"])
        api.json("PATCH", f"marks/{mark}", change)
        cluster.tickrec("edit", mark, "--status=open")


def test_what_the_old_release_recovered_keeps_no_later_edit_out_of_a_backup(make_cluster, tmp_path):
    site, stand_in, drill = (make_cluster(recorders=3, gateways=1) for _ in range(3))
    folder, (mark,) = tmp_path / "backup", record(site, 100)
    site.tickrec("edit", mark, "--status=open")
    back_up(site, folder)
    site.tickrec("edit", mark, "--status=fixed")
    stand_in.wait_for_ledger()
    run(OLD_BIN / "tickrec", "recover", folder, env=stand_in.env)
    back_up(stand_in, folder)
    back_up(site, folder)
    recover(drill, folder)
    assert drill.json("show", mark)["facts"]["status"] == "fixed"
