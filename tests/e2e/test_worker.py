"""Workers: the automatic proof of marks, sampling, and batches."""
import pytest

from duel import DAMAGE_CHECK, build, record_in
from harness import CHECK_FAILED, wait_until


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(recorders=3, gateways=1, workers=2)


def proof_of(cluster, mark):
    def shown():
        summary = cluster.json("show", mark)
        return summary["proof"] != "saved" and summary
    return wait_until(shown, "a worker has re-run the mark")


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
    assert cluster.json("batch", *flags, "--build", build("crashing"),
                        code=CHECK_FAILED)["failed"] == 3
    assert [worker.stop() for worker in cluster.workers] == [0, 0]
