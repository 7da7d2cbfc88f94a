"""A press waits for a recorder that has room, though others have none."""
import contextlib

from harness import Cluster, wait_until


def test_a_press_waits_for_a_recorder_that_is_down_though_a_small_one_has_no_room(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "cluster", recorders=3, gateways=1)) as cluster:
        cluster.recorders.append(cluster.add("recorder", budget="100MB", mark_share=0.01))
        large = cluster.start().recorders[0]
        large.kill()
        room = cluster.room("--mark", 10, "--world-mb", 4, "--unique-percent", 100)
        wait_until(lambda: room.events("answer") or "mark waits" in room.log.read_text(),
                   "it is refused, or has been through one round")
        large.start()
        [answer] = room.wait_for("answer")
        assert "mark" in answer, answer
