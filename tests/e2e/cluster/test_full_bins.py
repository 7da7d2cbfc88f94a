"""Released marks leave no room. None is purged, and the way out that the operator is told works."""
import collections
import itertools
import shlex

from harness import BIN, Program, wait_until

REMEDY = "tickrec release --now --state released"
SEEDS = itertools.count()


def press(cluster):
    seed = next(SEEDS)
    room = cluster.spawn(BIN / "synthetic-room", "--steps=10", "--unpaced", "--players=2",
                         "--mark=10", "--world-mb=1", "--unique-percent=100", f"--seed={seed}",
                         f"--map={seed}")
    answer = room.wait_for("answer")[0]
    room.wait_with_descendants()
    return answer.get("mark")


def listed(cluster, *filters):
    return cluster.json("marks", "--limit", 1000, *filters)["marks"]


def fill_shares(cluster):
    marks = []
    while mark := press(cluster):
        marks.append(mark)
    wait_until(lambda: {*marks} <= {m["id"] for m in listed(cluster)}, "they show")
    return marks


def most_on_one_recorder(cluster):
    marks = listed(cluster)
    return max(collections.Counter(h["address"] for m in marks for h in m["holders"]).values())


def follow_remedy(cluster, released):
    assert len(listed(cluster, "--state", "released")) == len(released)
    cluster.tickrec(*shlex.split(REMEDY)[1:], "--yes")


def test_a_drain_that_the_bin_holds_up_says_so_and_ends_once_that_is_emptied(make_cluster):
    cluster = make_cluster(recorders=4, gateways=1, budget="20MB", mark_share=0.85)
    marks = []

    def overflows_three():
        marks.extend(fill_shares(cluster))
        return len(marks) >= most_on_one_recorder(cluster) + 3
    wait_until(overflows_three, "three recorders could not hold all the marks")
    released = marks[most_on_one_recorder(cluster):]  # The rest just fit on three.
    cluster.tickrec("release", *released)
    drain = Program(cluster.folder, "drain", [BIN / "tickrec", "drain", "recorder-1"], cluster.env)
    cluster.programs.append(drain.start())
    wait_until(lambda: REMEDY in drain.log.read_text(), "the drain says what to do")
    assert "run out of room" in drain.log.read_text()
    assert cluster.json("drain", "recorder-1", "--no-wait")["marks_without_room"] > 0
    follow_remedy(cluster, released)
    assert drain.wait() == 0


def test_status_says_how_to_record_again_with_budgets_far_below_the_bin(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, budget="40MB", mark_share=0.8)
    marks = fill_shares(cluster)
    cluster.tickrec("release", *marks)
    for recorder in cluster.recorders:
        recorder.stop()
        recorder.arguments[recorder.arguments.index("--budget=40MB")] = "--budget=6MB"
        recorder.start()
    cluster.wait_for_ledger()
    wait_until(lambda: REMEDY in cluster.tickrec("status").stdout, "status says what to do")
    follow_remedy(cluster, marks)
    cluster.wait_for_status(lambda status: not status["warnings"], "has no warning")
    assert press(cluster)
