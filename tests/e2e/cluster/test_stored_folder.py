"""Recorders' folders of earlier releases, never made again: every later one must open them."""
import json
import shutil
import tarfile

from harness import COULD_NOT_RUN, SOURCE, Cluster, wait_until

EDITED, WIDENED = "3f9d20f29e2d9e2298bc", "537160d1b50da1ac1d2d"
BY_COMMAND, RELEASED = "131339457fde68e51d99", "7b57a5c79b60e2c69d14"
SESSION_OF_RELEASED = "3933a0db67c3700fae5f079530f6ebd8"
HASH_OF_STEP_200 = "136593cbe8926904"


def start_and_move(cluster):
    """The folders were made at other addresses."""
    for server in cluster.init().servers.values():
        server.start()
    move = "move", *(recorder.listen for recorder in cluster.recorders)
    wait_until(lambda: cluster.tickrec(*move, code=None).returncode == 0, "they have moved")
    cluster.wait_ready()
    wait_until(lambda: cluster.json("status")["ledger"]["confirmed"], "all is in the ledger")


def test_a_folder_of_format_2_opens_whole(tmp_path):
    cluster = Cluster(tmp_path / "cluster", recorders=3, gateways=1, budget="10MB")
    shutil.copytree(SOURCE / "tests/fixtures/data-folder-v2", cluster.recorders[0].data)
    try:
        start_and_move(cluster)
        marks = wait_until(lambda: {m["id"]: m for m in cluster.json("marks")["marks"]}, "listed")
        assert {id: (m["first_step"], m["last_step"]) for id, m in marks.items()} == {
            EDITED: (100, 200), WIDENED: (50, 200), BY_COMMAND: (30, 60)}
        assert marks[EDITED]["facts"] == {"owner": "ada", "status": "fixed", "ticket": "ASH-12"}
        assert (marks[BY_COMMAND]["note"], marks[BY_COMMAND]["tags"]) == ("by command", ["bridge"])
        assert "was released by" in cluster.tickrec("rerun", RELEASED, code=COULD_NOT_RUN).stderr

        assert cluster.json("rerun", BY_COMMAND)["verdict"] == "identical"
        for target in [EDITED], [WIDENED], [SESSION_OF_RELEASED, "--from", 0, "--to", 200]:
            report = cluster.json("rerun", *target, "--hashes")
            assert (report["verdict"], report["hashes"][-1]) == ("identical", HASH_OF_STEP_200)
    finally:
        cluster.close()


def test_a_cluster_of_ff0cc037_opens_whole(tmp_path):
    cluster = Cluster(tmp_path / "cluster", recorders=5, gateways=1, budget="100MB")
    with tarfile.open(SOURCE / "tests/fixtures/ff0cc037/cluster.tar.xz") as archive:
        archive.extractall(cluster.folder)
    held, released, hashes = (json.loads((cluster.folder / f"{name}.json").read_text())
                              for name in ("marks", "released", "hashes"))

    def as_told(listing):
        keys = "session", "step", "window", "origin", "note", "tags", "made_unix_ms", "facts"
        return {mark["id"]: [mark[key] for key in keys] for mark in listing["marks"]}

    try:
        start_and_move(cluster)
        wait_until(lambda: as_told(cluster.json("marks")) == as_told(held), "all are as they were")
        assert [recorder["machine"] for recorder in cluster.json("status")["recorders"]
                if recorder["draining"]] == ["recorder-5"]
        for mark in released["marks"]:
            refusal = cluster.tickrec("rerun", mark["id"], code=COULD_NOT_RUN).stderr
            assert "was released by operator" in refusal
        for mark in held["marks"]:
            report = cluster.json("rerun", mark["id"], "--hashes")
            assert (report["verdict"], report["first_step"]) == ("identical", mark["first_step"])
            if "owner" in mark["facts"]:
                assert report["hashes"] == [hashes[str(step)] for step in range(100, 201)]
    finally:
        cluster.close()
