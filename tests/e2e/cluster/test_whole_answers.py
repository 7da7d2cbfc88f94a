"""What is out of reach or unconfirmed makes an answer partial, and the answer says so."""
import signal

from api_client import Client
from harness import CANNOT_BE_TESTED, REFUSED, wait_until
from late_marks import SMALL, evict_start, late_mark_in
from recordings import Recorded
from test_silent_history import GAME
from workshop import Workshop


def mark_of(cluster):
    return cluster.json("mark", Recorded(cluster, steps=300).session, "--step=100",
                        "--before=1s")["id"]


def holders(cluster, mark, purpose):
    return [cluster.servers[each["machine"]] for hold in cluster.json("show", mark)["holds"]
            if hold["purpose"] == purpose for each in hold["holders"]]


def test_nothing_passes_for_whole_without_the_ledger(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    mark = mark_of(cluster)
    cluster.recorders[0].kill()
    wait_until(lambda: not cluster.json("marks")["ledger"]["confirmed"], "the quorum is missed")
    export = cluster.json("export", mark, "--window-only", "-o", tmp_path / "m", code=REFUSED)
    assert "ledger" in export["gaps"][0]
    problem, = cluster.json("backup", tmp_path / "backup", code=REFUSED)["problems"]
    assert problem["mark"] == mark and "ledger" in problem["why"]
    assert Client(cluster).json("GET", f"marks/{mark}/rerun/inspect")["ledger_confirmed"] is False


def test_a_widening_says_if_the_ledger_did_not_confirm_its_mark(make_cluster):
    cluster = make_cluster(recorders=4, gateways=1)
    mark = mark_of(cluster)
    keeper = cluster.json("status")["ledger"]["keepers"][0]
    next(each for each in cluster.recorders if keeper in (each.name, each.listen)).kill()
    wait_until(lambda: not cluster.json("marks")["ledger"]["confirmed"], "the quorum is missed")
    assert cluster.json("mark", mark, "--after=1s")["ledger_confirmed"] is False


def test_nothing_passes_for_whole_without_a_widening(make_cluster, tmp_path):
    cluster = make_cluster(recorders=9, gateways=1)
    mark = mark_of(cluster)
    absent = holders(cluster, mark, "window")[:2]
    for recorder in absent:
        recorder.stop()
    cluster.tickrec("mark", mark, "--after=4s")
    for recorder in absent:
        recorder.start()
    cluster.wait_for_ledger()
    wait_until(lambda: len(holders(cluster, mark, "widened")) >= 3, "the widening is listed")
    for recorder in holders(cluster, mark, "widened"):
        recorder.kill()
    wait_until(lambda: cluster.json("marks")["ledger"]["confirmed"], "there is a leader")
    export = cluster.json("export", mark, "--window-only", "-o", tmp_path / "m", code=REFUSED)
    assert "to 220" in str(export["gaps"])
    problem, = cluster.json("backup", tmp_path / "backup", code=REFUSED)["problems"]
    assert "to 220" in problem["why"]
    cluster.tickrec("batch", mark, code=CANNOT_BE_TESTED)
    assert "incomplete: no copy of the window" in cluster.tickrec("rerun", mark).stderr


def test_no_export_replaces_the_only_copy_of_a_log(make_cluster, tmp_path):
    cluster, file = make_cluster(recorders=3, gateways=1, **SMALL), tmp_path / "m.tickrec"
    mark, session = late_mark_in(cluster, Workshop(tmp_path).build(GAME))
    export = "export", mark, "-o", file, "--cache", tmp_path / "cache"
    assert cluster.json(*export)["has_start"]
    evict_start(cluster, session)
    assert "only copy" in cluster.tickrec(*export, code=REFUSED).stderr


def test_an_export_admits_that_a_silent_holder_may_have_uploads(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1)
    mark = mark_of(cluster)
    cluster.recorders[0].signal(signal.SIGSTOP)
    assert "cannot be heard" in cluster.tickrec("export", mark, "-o", tmp_path / "m",
                                                code=REFUSED).stdout
