"""Workers: the automatic proof of marks, sampling, and batches."""
import json
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_client import Client
from duel import DAMAGE_CHECK, build, record_in
from harness import BUILD, CANNOT_BE_TESTED, CHECK_FAILED, wait_until


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(recorders=3, gateways=1, workers=2)


def proof_of(cluster, mark):
    def shown():
        summary = cluster.json("show", mark)
        return summary["proof"] != "saved" and summary
    return wait_until(shown, "a worker has re-run the mark")


def send_build(api, view):
    """Returns the id that it is given."""
    api.connection.request("POST", f"/api/v1/{view}", build("fixed").read_bytes(),
                           {"Authorization": f"Bearer {api.token}"})
    return json.load(api.connection.getresponse())["build"]


def test_every_new_mark_is_verified_or_found_to_diverge(cluster):
    good, bad = record_in(cluster), record_in(cluster, "nondeterministic")
    assert proof_of(cluster, good.mark)["proof"] == "verified"
    assert proof_of(cluster, bad.mark)["proof"] == "diverged"
    text = cluster.tickrec("show", bad.mark).stdout
    assert "not deterministic" in text and "step 120" in text
    wait_until(lambda: "luck" in cluster.tickrec("show", bad.mark).stdout, "the field is named")


def test_a_batch_runs_a_search_of_marks_on_the_workers(cluster, tmp_path):
    marks = {record_in(cluster).mark for _ in range(3)}
    for mark in marks:
        proof_of(cluster, mark)
    (tmp_path / "check.lua").write_text(DAMAGE_CHECK)
    flags = ["--workers", "--tag", "duel", "--check", tmp_path / "check.lua"]
    results = cluster.json("batch", *flags, "--build", build("fixed"))
    assert {case["name"] for case in results["cases"] if case["outcome"] == "passed"} == marks
    here = cluster.json("prove", min(marks), *flags[-2:], "--build", build("fixed"))["proof"]
    assert [case["report"]["proof"] for case in results["cases"]] == 3 * [here]
    late = cluster.json("batch", *flags, "--build", build("fixed"), "--from", 120,
                        code=CHECK_FAILED)
    assert [case["verdict"] for case in late["cases"]] == 3 * ["still_fails"]
    assert cluster.json("batch", *flags, "--build", build("crashing"),
                        code=CHECK_FAILED)["failed"] == 3
    assert [worker.stop() for worker in cluster.workers] == [0, 0]


def test_a_batch_does_without_workers_and_never_blames_the_build_for_an_error(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    mark = record_in(cluster).mark
    assert cluster.json("batch", mark, "--workers")["passed"] == 1
    cluster.tickrec("batch", mark, "--build", "missing.so", code=CANNOT_BE_TESTED)
    cluster.gateways[0].kill()
    assert cluster.json("batch", mark, "--workers")["passed"] == 1
    for recorder in cluster.recorders:
        recorder.kill()
    cluster.tickrec("batch", mark, "--workers", code=CANNOT_BE_TESTED)


def test_steps_that_were_played_need_no_holder_until_the_mark_is_released(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    room, api = record_in(cluster), Client(cluster)
    proof_of(cluster, room.mark)
    view = f"marks/{room.mark}/rerun/inspect?from=100&to=200&step=150"
    seen = api.json("GET", view)
    for recorder in cluster.recorders:
        recorder.signal(signal.SIGSTOP)
    assert api.json("GET", view) == {**seen, "ledger_confirmed": False}
    for recorder in cluster.recorders:
        recorder.signal(signal.SIGCONT)
    cluster.wait_for_ledger()
    cluster.tickrec("release", room.mark)
    api.json("GET", view, status=404)


def test_the_web_page_can_scrub_both_ways_through_both_builds(cluster):
    room, api = record_in(cluster), Client(cluster)
    proof_of(cluster, room.mark)
    views = f"marks/{room.mark}/rerun"
    shield = "path=fighters%5B2%5D.shield_steps"
    for step, value in [(200, -1), (100, 0), (111, 2), (105, 20), (112, -1)]:
        seen = api.json("GET", f"{views}/inspect?step={step}&{shield}")
        assert (seen["value"], seen["messages"][0]["text"]) == (value, f"step {step}")
    assert len(api.json("GET", f"{views}/history?{shield}")["changes"]) == 9

    api.connection.request("POST", f"/api/v1/{views}/report", build("fixed").read_bytes(),
                           {"Authorization": f"Bearer {api.token}"})
    report = json.load(api.connection.getresponse())
    assert report["first_difference"]["step"] == 112

    def healths(more=""):
        film = api.json("GET", f"{views}/frames?step=120&count=9&every=40{more}")
        opening = film["frames"][0]["shapes"]
        drawn = {frame["step"]: opening[:3 * frame["shared"]] + frame["shapes"]
                 for frame in film["frames"]}
        return {step: film["looks"][shapes[3 * 2]][2] for step, shapes in drawn.items()}
    assert healths() == {120: 950, 160: 950, 200: 950}
    assert healths(f"&build={report['build']}") == {120: 950, 160: 930, 200: 910}

    for wrong in ["frames?step=99", "frames?step=x", "inspect?path=nothing", "nonsense"]:
        api.json("GET", f"{views}/{wrong}", status=400)


def test_the_web_page_shows_a_patch_its_own_world_if_a_control_fails(cluster):
    games = BUILD / "tests/games"
    room, api = record_in(cluster, "hash", games / "hoarder_original.so"), Client(cluster)
    proof_of(cluster, room.mark)
    api.connection.request("POST", f"/api/v1/marks/{room.mark}/rerun/inspect?path=total",
                           (games / "hoarder_generous.so").read_bytes(),
                           {"Authorization": f"Bearer {api.token}"})
    shown = json.load(api.connection.getresponse())
    # Each of the last 51 steps adds 6, or 5 if the hash is out of date. The patch adds 8 once.
    assert (shown["step"], shown["value"]) == (200, 51 * 6 + 8)


def test_a_live_session_of_a_build_that_diverges_is_marked(cluster):
    cluster.spawn("duel-server", build("original"), "restless", "")
    found = wait_until(lambda: cluster.json("marks", "--tag", "nondeterministic")["marks"],
                       "a worker has sampled the session")
    assert "not deterministic" in found[0]["note"]


def test_a_build_that_was_sent_is_still_found_after_more_workers_join(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    room, api = record_in(cluster), Client(cluster)
    proof_of(cluster, room.mark)
    view = f"marks/{room.mark}/rerun/report"
    sent = send_build(api, view)
    for _ in range(5):
        cluster.add("worker").start()
    wait_until(lambda: len(cluster.json("status")["workers"]) == 6, "they have joined")
    assert api.json("GET", f"{view}?build={sent}")["first_difference"]["step"] == 112


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_a_rerun_and_its_build_outlast_a_restart_of_the_only_worker(make_cluster, number):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    room, api, worker = record_in(cluster), Client(cluster), cluster.workers[0]
    proof_of(cluster, room.mark)
    view = f"marks/{room.mark}/rerun/report"
    sent = send_build(api, view)
    worker.signal(number)
    worker.wait()
    api.connection.request("GET", f"/api/v1/{view}?build={sent}",
                           headers={"Authorization": f"Bearer {api.token}"})
    cluster.json("status")  # By its answer, the gateway has the request.
    worker.start()
    response = api.connection.getresponse()
    report = json.load(response)
    assert response.status == 200, report
    assert report["first_difference"]["step"] == 112


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_reruns_and_batches_go_to_the_one_worker_that_is_left(make_cluster, number):
    cluster = make_cluster(recorders=3, gateways=1, workers=6)
    marks = [record_in(cluster).mark for _ in range(4)]
    for mark in marks:
        proof_of(cluster, mark)
    clients = [Client(cluster) for _ in marks]
    wait_until(lambda: len(cluster.json("status")["workers"]) == 6, "they have joined")
    for worker in cluster.workers[:-1]:
        worker.signal(number)
    with ThreadPoolExecutor(len(marks) + 1) as pool:
        batch = pool.submit(cluster.json, "batch", "--workers", *marks)
        reports = pool.map(lambda api, mark: api.json("GET", f"marks/{mark}/rerun/report"),
                           clients, marks)
        assert [report["verdict"] for report in reports] == len(marks) * ["identical"]
        assert batch.result()["passed"] == len(marks)


def test_a_worker_verifies_marks_once_its_only_configured_gateway_is_retired(make_cluster):
    cluster = make_cluster(recorders=3, gateways=2)
    old, new = cluster.gateways
    cluster.add("worker", gateways=old.listen).start()
    wait_until(lambda: cluster.json("status", "--gateways", new.listen)["workers"],
               "it has heard of the other")
    old.kill()
    assert proof_of(cluster, record_in(cluster).mark)["proof"] == "verified"


def test_status_warns_of_a_worker_that_cannot_be_called(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    cluster.add("worker", advertise=f"{cluster.ip}:20999").start()
    wait_until(lambda: cluster.json("status")["workers"], "it has enlisted")
    wait_until(lambda: "20999" in str(cluster.json("status")["warnings"]), "it warns", 20)
