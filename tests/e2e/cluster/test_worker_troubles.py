"""A worker's own trouble or settings change no answer, and its job goes to another."""
import os
import resource
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from access import connect, issue
from api_client import Client
from harness import (BIN, CANNOT_BE_TESTED, CHECK_FAILED, OK, PATIENCE_S, clean_environment, run,
                     wait_until)
from recordings import wait_until_kept
from test_scheduler import has_a_play, long_mark
from test_worker_views import COUNTER, send, verified_mark
from wire import DENIED
from workshop import Workshop, edited, mark_in


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(recorders=3, gateways=1, workers=1)


def test_workers_allow_the_imports_that_their_caller_does(shop, cluster):
    calling = "#include <sys/resource.h>\n" + edited(
        COUNTER, "++steps;", "++steps; rusage usage; getrusage(RUSAGE_SELF, &usage);")
    game, patch = shop.build_all(COUNTER, calling)
    batch = BIN / "tickrec", "batch", verified_mark(cluster, game), "--build", patch, "--workers"
    done = run(*batch, env={**cluster.env, "TICKREC_ALLOW_IMPORTS": "getrusage"}, code=OK)
    assert "run here" not in done.stderr
    run(*batch, env=cluster.env, code=CANNOT_BE_TESTED)


def test_a_batch_does_not_share_the_play_of_a_narrower_window(shop, cluster):
    session = cluster.json("show", verified_mark(cluster, shop.build(COUNTER)))["session"]
    wait_until_kept(cluster, session, 100)
    mark = cluster.json("mark", session, "--step=30")["id"]
    batch = "batch", mark, "--workers", *shop.check("for _ = 1, 3e6 do end expect(w.hp == 100)")
    worker = cluster.workers[0]
    wait_until(lambda: not worker.children(), "the worker is idle")
    with ThreadPoolExecutor(1) as pool:
        first = pool.submit(cluster.tickrec, *batch, code=None)
        wait_until(lambda: first.done() or worker.children(), "the first has begun")
        cluster.tickrec("mark", mark, "--after=2s")
        cluster.tickrec(*batch, code=CHECK_FAILED)


def test_a_worker_that_cannot_play_fails_no_batch_and_keeps_no_mark(shop, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=2)
    most = 2 << 30  # Less than a world's addresses.
    resource.prlimit(cluster.workers[0].process.pid, resource.RLIMIT_AS, (most, most))
    session = cluster.json("show", mark_in(cluster, shop.build(COUNTER), 100))["session"]
    wait_until_kept(cluster, session, 100)
    marks = [cluster.json("mark", session, "--step", step)["id"] for step in range(10, 90, 10)]
    cluster.tickrec("batch", *marks, "--workers")
    wait_until(lambda: all(each["proof"] == "verified" for each in cluster.json("marks")["marks"]),
               "the sound one has verified all", 100)


def test_a_job_leaves_a_worker_whose_disk_hangs(shop, cluster):
    mark, api = verified_mark(cluster, shop.build(COUNTER)), Client(cluster)
    disk, api.connection.timeout = cluster.workers[0].data, PATIENCE_S
    wait_until((disk / "probe").exists, "the worker has all its files")
    for file in [path for path in disk.rglob("*") if path.is_file()]:
        pipe = file.with_suffix(".pipe")
        os.mkfifo(pipe)  # Opening it waits for good.
        pipe.rename(file)
    send(api, "GET", f"marks/{mark}/rerun/report")
    cluster.add("worker").start()
    assert api.connection.getresponse().status == 200


def plays_of(worker):
    return [pid for pid in worker.children()
            if Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"\0play\0")]


def test_a_revoked_token_gets_no_answer_and_spoils_no_others(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    mark, leaver, file = long_mark(cluster), issue(cluster, "engineer"), cluster.folder / "l.toml"
    file.write_text(leaver["settings"])
    worker, command = cluster.workers[0], ("rerun", mark, "--workers", "--jobs=1")
    with ThreadPoolExecutor(2) as pool:
        first = pool.submit(cluster.tickrec, *command, "--config", file, code=None)
        play, = wait_until(lambda: has_a_play(worker) and plays_of(worker), "it has begun")
        os.kill(play, signal.SIGSTOP)
        second = pool.submit(cluster.tickrec, *command)
        cluster.tickrec("revoke", file)
        wait_until(lambda: connect(worker, leaver["token"]).call("Probe")[0] == DENIED,
                   "the worker has heard")
        os.kill(play, signal.SIGCONT)
        assert "revoked" in first.result().stderr and "Identical" in second.result().stdout


def test_a_batch_that_cannot_begin_leaves_no_earlier_passes(tmp_path):
    file = tmp_path / "junit.xml"
    file.write_text("all passed")
    run(BIN / "tickrec", "batch", tmp_path, "--build", tmp_path / "absent.so", "--junit", file,
        env=clean_environment(tmp_path), code=CANNOT_BE_TESTED)
    assert "<error" in file.read_text()


def test_status_names_a_worker_that_cannot_play_until_it_can(shop, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    mark, worker = verified_mark(cluster, shop.build(COUNTER)), cluster.workers[0]

    def is_named():
        cluster.tickrec("rerun", mark, "--workers", code=None)
        return any("jobs failed" in warning and worker.listen in warning
                   for warning in cluster.json("status", code=None)["warnings"])
    resource.prlimit(worker.process.pid, resource.RLIMIT_AS, (2 << 30, resource.RLIM_INFINITY))
    wait_until(is_named, "it is named")
    resource.prlimit(worker.process.pid, resource.RLIMIT_AS, (resource.RLIM_INFINITY,) * 2)
    wait_until(lambda: not is_named(), "it is no longer")
