"""What a list of marks says when the facts behind it are wrong or gone."""
import shutil

import pytest

from harness import Cluster, wait_until
from recordings import Recorded
from test_clocks import FAKETIME, set_calendar


def restart_all(cluster, meanwhile):
    for server in cluster.servers.values():
        server.kill()
        meanwhile(server)
    for server in cluster.servers.values():
        server.start()
    cluster.wait_for_ledger()


def has_enrolled(keeper, mark):
    return any(bytes.fromhex(mark) in file.read_bytes() for file in keeper.data.glob("*.keeper"))


@pytest.mark.skipif(not FAKETIME, reason="libfaketime is not installed")
def test_a_mark_is_not_old_for_having_been_saved_while_all_clocks_were_slow(tmp_path, request):
    cluster = Cluster(tmp_path / "cluster", recorders=3, gateways=1)
    request.addfinalizer(cluster.close)
    right = cluster.env
    for program in cluster, *cluster.servers.values():
        set_calendar(program, "-40d")
    Recorded(cluster.start(), 100, steps=200)
    cluster.env = right
    restart_all(cluster, lambda server: setattr(server, "env", right))
    wait_until(lambda: cluster.json("marks")["total"], "the mark is listed")
    assert cluster.json("release", "--older-than", "30d", "--yes")["released"] == []


def test_a_mark_that_lost_every_disk_is_listed_as_lost_by_a_new_gateway(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    [mark] = Recorded(cluster, 100, steps=200).marks
    holders = list(cluster.recorders)
    cluster.recorders += [cluster.add("recorder").start() for _ in range(6)]
    cluster.wait_for_ledger()
    wait_until(lambda: all(has_enrolled(keeper, mark) for keeper in cluster.recorders), "it is in")
    restart_all(cluster, lambda server: server in holders and shutil.rmtree(server.data))
    lost = wait_until(lambda: cluster.json("marks", "--state", "lost")["marks"], "it is listed")
    assert [one["id"] for one in lost] == [mark]


def test_a_mark_that_a_gateway_saw_lose_every_disk_is_listed_by_the_next(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    [mark] = Recorded(cluster, 100, steps=200, note="worth remembering").marks
    for recorder in cluster.recorders:
        recorder.kill()
        shutil.rmtree(recorder.data)
    for recorder in cluster.recorders:
        recorder.start()
    wait_until(lambda: all(has_enrolled(keeper, mark) for keeper in cluster.recorders), "it is in")
    restart_all(cluster, lambda server: None)
    lost = wait_until(lambda: cluster.json("marks", "--state", "lost")["marks"], "it is listed")
    assert [(m["id"], m["note"]) for m in lost] == [(mark, "worth remembering")]
    cluster.tickrec("release", mark)
    assert cluster.json("marks")["total"] == 0
