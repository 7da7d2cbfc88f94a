"""What releases 0.2.0 and 0.3.0 stored opens whole."""
import json
import re
import shutil
import tarfile

import pytest

from duel import Desk
from harness import BIN, DIFFERS, REFUSED, SOURCE, Cluster, run, wait_until
from test_stored_folder import start_and_move

FIXTURES = SOURCE / "tests/fixtures"
SERVERS = {"f9183b62": "mill", "bddffc7f": "siege"}


@pytest.fixture(params=SERVERS)
def marks(request, tmp_path):
    """Their ids, by the names "duel", "server" and "released"."""
    stored, server = tmp_path / "stored", SERVERS[request.param]
    with tarfile.open(FIXTURES / request.param / "stored.tar.xz") as archive:
        archive.extractall(stored)
    (stored / f"{server}.tickrec").rename(stored / "server.tickrec")
    found = json.loads((stored / "marks.json").read_text())
    return {**found, "server": found[server]}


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
    for name in "duel", "server":
        file = tmp_path / f"stored/{name}.tickrec"
        expect_exact(Desk(tmp_path), file, marks["hashes"][marks[name]])


@pytest.mark.parametrize("marks", ["bddffc7f"], indirect=True)
def test_its_servers_mark_takes_a_patch_that_is_built_today(tmp_path, marks, servers):
    source = (FIXTURES / "bddffc7f/siege.cpp").read_text()
    fixed = source.replace("gate.times_broken + 1, true}", "gate.times_broken + 1, false}")
    same, fix = (servers.build_text(f"{name}/siege.cpp", text, "-O2")
                 for name, text in (("same", source), ("fix", fixed)))
    file = tmp_path / "stored/server.tickrec"
    servers.tickrec("rerun", file, "--build", same)
    report = servers.json("rerun", file, "--build", fix, code=DIFFERS)
    [field] = report["first_difference"]["fields"]
    assert field["path"].endswith("gate.is_being_built")


def test_its_data_folders_with_their_bin(tmp_path, marks):
    cluster = Cluster(tmp_path / "stored", recorders=3, gateways=1, budget="100MB")
    try:
        start_and_move(cluster)
        expect_only(cluster, marks, "duel", "server")
        cluster.tickrec("release", "--undo", marks["released"])
        expect_only(cluster, marks, "duel", "server", "released")
    finally:
        cluster.close()


def test_its_backup(tmp_path, marks, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    wait_until(lambda: cluster.json("marks")["ledger"]["confirmed"], "the ledger answers")
    cluster.tickrec("recover", tmp_path / "stored/backup")
    expect_only(cluster, marks, "duel", "server")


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
