"""Repair with no gateway, and balancing for a mark that does not fit."""
import shutil

from harness import wait_until
from recordings import Recorded


def test_a_wiped_disk_gets_its_marks_back_with_no_gateway(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    Recorded(cluster, 100, steps=200, note="worth a third copy")
    wiped = cluster.recorders[0]
    for server in (*cluster.gateways, wiped):
        server.kill()
    shutil.rmtree(wiped.data)
    wiped.start()

    def has_the_mark():
        return any(b"worth a third copy" in f.read_bytes() for f in wiped.data.glob("*.holds"))
    wait_until(has_the_mark, "it is copied")


def press_in_a_large_world(cluster, seed):
    room = cluster.room("--mark", 10, "--world-mb", 16,
                        "--seed", seed, "--unique-percent", 100)
    answer = room.wait_for("answer")[0]
    room.stop()
    return answer


def test_a_large_mark_is_saved_while_most_of_the_shares_are_empty(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, budget="100MB", mark_share=0.2)
    assert any("mark" not in press_in_a_large_world(cluster, seed) for seed in range(1, 9))
    cluster.recorders += [cluster.add("recorder").start() for _ in range(2)]
    cluster.wait_ready()
    recorders = cluster.json("status")["recorders"]
    assert sum(r["held_bytes"] for r in recorders) < 0.6 * sum(r["share_bytes"] for r in recorders)
    size = max(mark["bytes"] for mark in cluster.json("marks")["marks"])

    def with_room():
        recorders = cluster.json("status")["recorders"]
        return sum(r["held_bytes"] + size < 0.95 * r["share_bytes"] for r in recorders)
    wait_until(lambda: with_room() >= 3, "marks have moved")
    answer = press_in_a_large_world(cluster, 9)
    assert "mark" in answer, answer
