"""Real recorders that page every session out as soon as it has ended."""
import json
import shutil
import tarfile
import tempfile

from api_client import Client
from harness import COULD_NOT_RUN, SOURCE, Cluster, wait_until
from recordings import Recorded
from test_stored_folder import start_and_move


def counters(cluster, name):
    return [recorder["counters"].get(name, 0) for recorder in cluster.json("status")["recorders"]]


def restart_with_all_paged_out(cluster):
    """A row is never behind a session that has left memory."""
    wait_until(lambda: all(counters(cluster, "paged_out_sessions")), "sessions are paged out")
    for server in cluster.recorders:
        server.kill()
        server.start()
    cluster.wait_ready()


def test_every_command_works_on_a_session_that_is_paged_out(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1, idle_memory=0)
    room = Recorded(cluster, 200, 400, 600)
    kept, released, purged = room.marks
    for command in (["rerun", kept], ["rerun", room.session, "--from", 10, "--to", 50],
                    ["mark", room.session, "--step", 800],
                    ["export", kept, "-o", tmp_path / "file"],
                    ["release", released], ["release", "--undo", released],
                    ["release", purged, "--now"]):
        restart_with_all_paged_out(cluster)
        cluster.wait_for_ledger()
        cluster.tickrec(*command)
        cluster.tickrec("rerun", kept, "--cache", tempfile.mkdtemp(dir=tmp_path))
    restart_with_all_paged_out(cluster)
    assert not Client(cluster).json("GET", f"marks/{kept}/timeline")["gaps"]
    cluster.tickrec("rerun", released)
    assert "was released" in cluster.tickrec("rerun", purged, code=COULD_NOT_RUN).stderr


def test_a_lost_recorder_is_repaired_from_sessions_that_are_paged_out(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, idle_memory=0)
    [mark] = Recorded(cluster, 200).marks
    restart_with_all_paged_out(cluster)
    emptied, *others = cluster.recorders
    emptied.kill()
    shutil.rmtree(emptied.data)
    emptied.start()
    wait_until(lambda: any(counters(cluster, "copied_holds")), "repair has begun")
    cluster.wait_for_status(lambda status: not status["marks"].get("short"), "it is repaired")
    for server in others:
        server.kill()
    wait_until(lambda: cluster.tickrec("rerun", mark, code=None).returncode == 0, "it re-runs")


def test_a_folder_of_format_4_opens_whole(tmp_path):
    cluster = Cluster(tmp_path / "cluster", recorders=3, gateways=1, budget="10MB")
    with tarfile.open(SOURCE / "tests/fixtures/data-folder-v4.tar.xz") as archive:
        archive.extractall(cluster.folder)
    hashes = json.loads((cluster.folder / "hashes.json").read_text())
    try:
        start_and_move(cluster)
        wait_until(lambda: {m["id"] for m in cluster.json("marks")["marks"]} == set(hashes),
                   "all are listed")
        for mark, last_hash in hashes.items():
            report = cluster.json("rerun", mark, "--hashes")
            assert (report["verdict"], report["hashes"][-1]) == ("identical", last_hash)
        wait_until(lambda: any(counters(cluster, "paged_in_sessions")), "the gateway has heard")
        assert not any(counters(cluster, "lost_objects"))
        [team] = cluster.json("quota", "room")["teams"]
        assert team["weight"] == 3 and team["held_bytes"] > 0
    finally:
        cluster.close()
