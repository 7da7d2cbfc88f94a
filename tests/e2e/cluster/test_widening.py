"""A mark's window has its step, and widening only adds to it."""
from concurrent.futures import ThreadPoolExecutor

from access import connect, issue
from duel import record_in
from harness import BUILD, wait_until
from recordings import Recorded, wait_until_kept
from wire import ANSWERED


def window_of(cluster, mark):
    shown = cluster.json("show", mark)
    return shown["first_step"], shown["last_step"]


def test_widenings_that_know_nothing_of_each_other_both_count(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    marks = Recorded(cluster, *range(500, 900, 100)).marks

    def widen(order):
        return cluster.json("mark", *order)
    # Each pair may come one after the other, which is as good.
    with ThreadPoolExecutor(2 * len(marks)) as pool:
        list(pool.map(widen, [(mark, side, "10min") for mark in marks
                              for side in ("--before", "--after")]))
    for mark in marks:
        wait_until(lambda: window_of(cluster, mark) == (0, 1500), "both are shown", 30)
        report = cluster.json("rerun", mark)
        assert (report["first_step"], report["last_step"]) == (0, 1500)


def test_a_widening_stops_before_a_step_that_cannot_be_rerun(shared_cluster):
    counter = BUILD / "tests/obstacles/counter_O2.so"
    shared_cluster.spawn("duel-server", counter, "usage", "").wait()
    session, = wait_until(lambda: shared_cluster.json("sessions")["sessions"], "it is listed")
    wait_until_kept(shared_cluster, session["id"], 200)
    mark = shared_cluster.json("mark", session["id"], "--step", 60)["id"]
    wider = shared_cluster.json("mark", mark, "--after", "1min")
    assert (wider["first_step"], wider["last_step"]) == (0, 149)
    assert "step 150 cannot be re-run" in wider["shortened"]
    assert shared_cluster.json("rerun", mark)["verdict"] == "identical"


def test_a_widened_mark_is_verified_again(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    room = record_in(cluster, "nondeterministic")  # It diverges from step 120.
    wait_until_kept(cluster, room.session, 200)
    mark = cluster.json("mark", room.session, "--step", 60)["id"]
    wait_until(lambda: cluster.json("show", mark)["proof"] == "verified", "it is verified")

    cluster.tickrec("mark", mark, "--before", "5min")  # It starts at step 0 already.
    wait_until(lambda: "widened" in str(cluster.json("show", mark)["holds"]).lower(),
               "the hold is listed")
    assert cluster.json("show", mark)["proof"] == "verified"

    cluster.tickrec("mark", mark, "--after", "1s")
    wait_until(lambda: cluster.json("show", mark)["facts"].get("proof_steps") == "0 to 90",
               "the wider window is verified", 60)
    cluster.tickrec("mark", mark, "--after", "4s")
    wait_until(lambda: cluster.json("show", mark)["proof"] == "diverged", "it is re-run again")


def test_a_widened_mark_is_verified_again_if_an_earlier_windows_proof_is_stored_last(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    room = record_in(cluster)
    wait_until_kept(cluster, room.session, 200)
    mark = cluster.json("mark", room.session, "--step", 60)["id"]
    cluster.tickrec("mark", mark, "--after", "1s")

    def is_verified():
        return cluster.json("show", mark)["facts"].get("proof_steps") == "0 to 90"
    wait_until(is_verified, "the wider window is verified")

    slow_worker = connect(cluster.gateways[0], issue(cluster, "server")["token"])
    for fact in {1: b"proof", 2: b"verified"}, {1: b"proof_steps", 2: b"0 to 70"}:
        assert slow_worker.call("EditMark", {1: mark.encode(), 2: fact})[0] == ANSWERED
    wait_until(is_verified, "it is verified again")
