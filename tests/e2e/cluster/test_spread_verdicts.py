"""Workers play a patch's intervals, and the verdict is the command's own whatever befalls them."""
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import DIFFERS, wait_until
from workshop import Workshop, checkpoints, edited, mark_in, world

LAST = 3000
GAME = world("int steps = 0;", """++steps; /* more */
    for (volatile int work = 0; work < 600'000; work = work + 1) {}""")


@pytest.fixture
def case(make_cluster, tmp_path):
    cluster, shop = make_cluster(recorders=3, gateways=1, workers=3), Workshop(tmp_path)
    game, harmless, brief = shop.build_all(GAME, *(
        edited(GAME, "/* more */", f"steps += (n == {step}) - (n == {step + 1});")
        for step in (99_999, 1777)))
    return cluster, mark_in(cluster, game, LAST, checkpoints(500, LAST), lead=100), harmless, brief


def on_one_core(cluster, *command, code=0):
    """So that the command has a use for workers. A thread's cores are its own."""
    def run():
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        return cluster.json(*command, "--workers", "--cold", code=code)
    pool = ThreadPoolExecutor(1)
    asked = pool.submit(run)
    pool.shutdown(wait=False)
    return asked


def has_a_play(worker):
    try:
        return any(Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"\0play\0")
                   for pid in worker.children())
    except OSError:
        return False


def test_the_verdict_is_the_same_on_workers(case):
    cluster, mark, harmless, brief = case

    def spread():
        report = on_one_core(cluster, "rerun", mark, "--build", harmless).result()
        assert (report["verdict"], report["confirmed"]) == ("identical", True)
        return any(piece["machine"].startswith("worker") for piece in report["pieces"])
    wait_until(spread, "a worker has had a free core")
    for command in "rerun", "batch":
        report = cluster.json(command, mark, "--build", brief, "--workers", code=DIFFERS)
        report = report["cases"][0]["report"] if command == "batch" else report
        assert report["first_difference"]["step"] == 1777


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_no_interval_is_lost_with_its_worker(case, number):
    cluster, mark, _, brief = case

    def caught_playing():
        asked = on_one_core(cluster, "rerun", mark, "--build", brief, code=DIFFERS)
        wait_until(lambda: asked.done() or any(map(has_a_play, cluster.workers)), "one plays")
        return not asked.done() and asked
    asked = wait_until(caught_playing, "a worker has had a free core")
    for worker in cluster.workers:
        worker.process.send_signal(number)
    try:
        assert asked.result()["first_difference"]["step"] == 1777
    finally:
        for worker in cluster.workers:
            worker.kill()
