"""What release 0.2.0 stored opens whole."""
import json
import re
import shutil
import tarfile

import pytest

from duel import Desk
from harness import BIN, REFUSED, SOURCE, Cluster, run, wait_until
from test_stored_folder import start_and_move


@pytest.fixture
def marks(tmp_path):
    with tarfile.open(SOURCE / "tests/fixtures/f9183b62/stored.tar.xz") as archive:
        archive.extractall(tmp_path / "stored")
    return json.loads((tmp_path / "stored/marks.json").read_text())


def expect_exact(place, target, hashes):
    report = place.json("rerun", target, "--hashes")
    assert (report["verdict"], report["hashes"]) == ("identical", hashes)


def expect_only(cluster, marks, *names):
    ids = {marks[name] for name in names}
    wait_until(lambda: {mark["id"] for mark in cluster.json("marks")["marks"]} == ids, "listed")
    assert cluster.json("show", marks["duel"])["facts"]["owner"] == "ada"
    for id in ids:
        expect_exact(cluster, id, marks["hashes"][id])


def test_its_exports(tmp_path, marks):
    for name in "duel", "mill":
        file = tmp_path / f"stored/{name}.tickrec"
        expect_exact(Desk(tmp_path), file, marks["hashes"][marks[name]])


def test_its_data_folders_with_their_bin(tmp_path, marks):
    cluster = Cluster(tmp_path / "stored", recorders=3, gateways=1, budget="100MB")
    try:
        start_and_move(cluster)
        expect_only(cluster, marks, "duel", "mill")
        cluster.tickrec("release", "--undo", marks["released"])
        expect_only(cluster, marks, "duel", "mill", "released")
    finally:
        cluster.close()


def test_its_backup(tmp_path, marks, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    wait_until(lambda: cluster.json("marks")["ledger"]["confirmed"], "the ledger answers")
    cluster.tickrec("recover", tmp_path / "stored/backup")
    expect_only(cluster, marks, "duel", "mill")


def test_its_unsent_session(tmp_path, marks, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    cluster.unsent.mkdir(parents=True)
    file = cluster.unsent / "old.marks"
    shutil.copy(next((tmp_path / "stored/unsent").iterdir()), file)
    command = BIN / "tickrec", "uplink", "--send-unsent"
    env = {**cluster.env, "TICKREC_CONFIG": str(cluster.folder / "room.toml")}
    ending, = re.findall(r"name in (-\w+\.marks)", run(*command, env=env, code=REFUSED).stderr)
    file.rename(file.with_name("old" + ending))
    run(*command, env=env)
    [mark] = wait_until(lambda: cluster.json("marks")["marks"], "the crash is listed")
    assert cluster.json("rerun", mark["id"])["verdict"] == "identical"
