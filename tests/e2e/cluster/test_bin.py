"""The bin, and the versions and request ids of changes."""
import time

import pytest

from api_client import Client
from harness import COULD_NOT_RUN, REFUSED, wait_until
from recordings import Recorded

WEEK_MS = 7 * 24 * 3600 * 1000


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


def test_a_released_mark_comes_back_with_its_note_and_edits(cluster):
    room = Recorded(cluster, 100, steps=200, note="the bridge fell")
    [mark] = room.marks
    cluster.tickrec("edit", mark, "--owner", "ana")
    cluster.tickrec("release", mark[:12])
    assert "release --undo" in cluster.tickrec("rerun", mark, code=COULD_NOT_RUN).stderr
    cluster.tickrec("edit", mark, "--owner", "bo", code=COULD_NOT_RUN)
    listing = "marks", "--room", room.name, "--state", "released"
    [released] = [binned["released"] for binned in cluster.json(*listing)["marks"]]
    assert released["until_unix_ms"] - released["unix_ms"] == WEEK_MS
    until = time.strftime("until %Y-%m-%d %H:%M UTC", time.gmtime(released["until_unix_ms"] / 1000))
    assert until in cluster.tickrec(*listing).stdout

    assert cluster.json("release", "--undo", mark[:12])["restored"] == [mark]
    for gateway in cluster.gateways:
        shown = cluster.json("show", mark, "--gateways", gateway.listen)
        assert (shown["note"], shown["facts"]["owner"]) == ("the bridge fell", "ana")
        assert shown["ledger"]["confirmed"] and "released" not in shown

    def is_confirmed():
        report = cluster.json("rerun", mark)
        assert report["verdict"] == "identical"
        return report["ledger_confirmed"]
    wait_until(is_confirmed, "the ledger answers in the 0.4 s that a re-run gives it")


def test_a_filter_undoes_a_release_and_empties_the_bin(cluster):
    room = Recorded(cluster, 100, 150, steps=200)
    cluster.tickrec("release", "--room", room.name, "--yes")
    assert set(cluster.json("release", "--undo", "--room", room.name)["restored"]) == {*room.marks}
    purged, kept = room.marks
    cluster.tickrec("release", purged)
    emptied = cluster.json("release", "--now", "--state=released", "--room", room.name, "--yes")
    assert emptied["released"] == [purged]
    assert cluster.json("release", "--undo", purged, code=REFUSED)["purged"] == [purged]
    assert cluster.json("release", "--undo", "--room", room.name, code=REFUSED)["purged"]
    released = cluster.json("show", purged)["released"]
    assert (released["by"], released["until_unix_ms"]) == ("operator", None)
    cluster.tickrec("rerun", kept)


def test_a_change_by_http_undoes_nothing_after_its_version(cluster):
    [mark] = Recorded(cluster, 100, steps=200).marks
    one, other, path = Client(cluster), Client(cluster, gateway=-1), f"marks/{mark}"
    seen = {"version": one.json("GET", path)["version"]}
    newer = {"version": other.json("PATCH", path, {"status": "open"})["version"]}
    one.json("PATCH", path, {"status": "fixed", **seen}, status=409)
    one.json("DELETE", path, {"now": True, **seen}, status=409)
    assert one.json("POST", "releases", {"marks": [mark], **seen})["changed"] == [mark]
    one.json("DELETE", path, newer)
    one.json("POST", f"{path}/restore", newer, status=409)
    assert one.json("POST", f"{path}/restore")["facts"]["status"] == "open"
    assert one.json("PATCH", path, {"owner": "ana", **seen})["facts"]["owner"] == "ana"


def test_a_repeat_gets_the_first_answer_through_any_gateway(cluster):
    [mark] = Recorded(cluster, 100, steps=200).marks
    one, other, path = Client(cluster), Client(cluster, gateway=-1), f"marks/{mark}"
    for client in one, other:
        client.json("PATCH", path, {"status": "fixed", "request_id": "build 7"})
        assert client.json("DELETE", path, {"request_id": "build 7"})["released"] == [mark]
        if client is one:
            one.json("POST", f"{path}/restore")
            one.json("PATCH", path, {"status": "open"})
    shown = one.json("GET", path)
    assert shown["facts"]["status"] == "open" and "released" not in shown


def test_with_no_quorum_answers_say_so_and_reruns_go_on(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    [mark] = Recorded(cluster, 100, steps=200).marks
    cluster.tickrec("edit", mark, "--owner", "ana")
    cluster.recorders[0].kill()
    assert "nothing was changed" in cluster.tickrec("release", mark, code=COULD_NOT_RUN).stderr
    shown = cluster.json("show", mark)
    assert shown["facts"]["owner"] == "ana"
    assert not shown["ledger"]["confirmed"] and shown["ledger"]["stale_ms"] > 0
    assert "edits and releases of the last" in cluster.tickrec("marks").stderr
    assert "The ledger did not answer" in cluster.tickrec("rerun", mark).stderr
    assert not cluster.json("rerun", mark)["ledger_confirmed"]
    cluster.recorders[0].start()
    wait_until(lambda: cluster.json("marks")["ledger"]["confirmed"], "the quorum is back")


def test_an_undo_by_state_restores_only_marks_of_that_state(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    [mark] = Recorded(cluster, 100, steps=200).marks
    cluster.tickrec("release", mark)
    assert cluster.json("release", "--undo", "--state", "lost")["restored"] == []
    assert cluster.json("release", "--undo", "--state", "held")["restored"] == [mark]


def test_an_undo_by_state_finds_its_marks_though_their_state_has_changed(make_cluster):
    cluster = make_cluster(recorders=5, gateways=1)
    by_state, by_id = marks = Recorded(cluster, 100, 150, steps=200).marks
    cluster.wait_for_ledger()
    cluster.tickrec("release", by_id)
    holder = cluster.json("show", by_state)["holders"][0]["machine"]
    wait_until(lambda: cluster.json("release", "--state=held", "--yes")["released"], "it is held")
    cluster.servers[holder].kill()
    wait_until(lambda: cluster.json("status", code=None)["silent_recorders"] == 1, "it is missed")
    cluster.wait_for_status(lambda status: status["ledger"]["confirmed"], "hears a leader")
    assert by_state not in cluster.json("release", "--undo", "--state=short")["restored"]
    cluster.tickrec("release", "--undo", "--state=held")
    assert sorted(mark["id"] for mark in cluster.json("marks")["marks"]) == sorted(marks)


def test_an_undo_owns_up_to_purges_though_the_gateway_has_restarted(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    purged, _ = marks = Recorded(cluster, 100, 150, steps=200).marks
    cluster.tickrec("edit", *marks, "--status=fixed")
    cluster.tickrec("release", "--status=fixed", "--yes")
    cluster.tickrec("release", purged, "--now")
    cluster.gateways[0].stop()
    cluster.gateways[0].start()
    cluster.wait_for_ledger()
    done = cluster.tickrec("release", "--undo", "--status=fixed", code=REFUSED)
    assert "purged" in done.stdout + done.stderr
