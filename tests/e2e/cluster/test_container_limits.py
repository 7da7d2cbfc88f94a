"""Work is sized by a container's limits, and not by its machine's."""
import contextlib
import http.client
import re
import time

from api_client import Client
from containers import namespaces, with_limits
from harness import BIN, Program, run, wait_until
from processes import children_of
from recordings import Recorded
from workshop import Workshop, world

# As when a container has all the threads that it may, for as long as a file exists.
NO_THREADS = """
#include <dlfcn.h>
#include <errno.h>
#include <unistd.h>
int pthread_create(void* thread, void* options, void* work, void* argument) {
  int (*create)(void*, void*, void*, void*) = dlsym(RTLD_NEXT, "pthread_create");
  return access(FULL, F_OK) == 0 ? EAGAIN : create(thread, options, work, argument);
}"""


def test_a_worker_offers_no_more_than_its_quota(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1)
    worker = cluster.add("worker")
    worker.arguments[:0] = with_limits(tmp_path / "limits", cpu_max="10000 100000",
                                       memory_max=300_000_000)
    worker.start()
    wait_until(lambda: cluster.json("status")["workers"], "the worker is listed")
    api = Client(cluster)
    api.connection = http.client.HTTPConnection(worker.http)
    metrics = api.send("GET", "/metrics").text
    assert re.search(r"^tickrec_worker_slots 1$", metrics, re.M)
    assert float(re.search(r"^tickrec_worker_spare_cores (.+)", metrics, re.M)[1]) <= 0.1


def test_a_worker_that_is_a_first_process_reaps_orphans(make_cluster):
    """Its shell leaves it a child, as a play that is killed leaves it a player."""
    cluster = make_cluster(recorders=3, gateways=1)
    worker = cluster.add("worker")
    worker.arguments[:0] = [*namespaces("--pid", "--fork", "--kill-child", "--mount-proc"),
                            "sh", "-c", 'sleep 0.2 & exec "$@"', "-"]
    worker.start()
    wait_until(lambda: cluster.json("status")["workers"], "the worker is listed")
    [first] = worker.children()
    wait_until(lambda: not children_of(first), "the orphan is reaped")


def test_a_worker_that_cannot_start_a_thread_fails_only_that_job(make_cluster, tmp_path):
    shim, full = tmp_path / "no-threads.so", tmp_path / "full"
    run("gcc", "-shared", "-fPIC", "-D_GNU_SOURCE", f'-DFULL="{full}"', "-o", shim, "-xc", "-",
        input=NO_THREADS, env=None)
    cluster = make_cluster(recorders=3, gateways=1)
    [mark] = Recorded(cluster, 100, steps=200).marks
    worker = cluster.add("worker")
    worker.arguments[:0] = ["env", f"LD_PRELOAD={shim}"]
    worker.start()
    wait_until(lambda: cluster.json("marks", "--proof", "verified")["marks"], "it has worked")
    api, view = Client(cluster), f"/api/v1/marks/{mark}/rerun/inspect?step=100"
    full.touch()
    wait_until(lambda: "could not start a thread" in api.send("GET", view).text, "a job fails")
    full.unlink()
    wait_until(lambda: api.send("GET", view).status == 200, "the same worker does it")


def test_a_batch_plays_only_as_many_worlds_at_once_as_fit(tmp_path):
    shop = Workshop(tmp_path)
    spin = "for (volatile int round = 0; round < 3'000'000; round = round + 1) continue;"
    game = shop.build(world("static uint64_t heap_bytes(std::string_view) { return 200 << 20; }",
                            spin))
    files = [shop.play(game, 60, lead=50) for _ in range(3)]
    limits = with_limits(tmp_path / "limits", memory_max=1_000_000_000)
    batch = Program(tmp_path, "batch", [*limits, BIN / "tickrec", "batch", *files], shop.env)
    assert most_at_once(batch.start(), lambda: players_of(batch.process.pid)) <= 1


def test_and_so_does_a_worker(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1)
    for seed in range(3):
        cluster.room("--world-mb", 200, "--unique-percent", 1, "--players", 4, "--seed", seed,
                     "--step-cpu-ms", 10, "--steps", 40, "--mark", 30, "--unpaced").wait()
    wait_until(lambda: len(cluster.json("marks")["marks"]) == 3, "the marks are listed")
    worker = cluster.add("worker", jobs=4)
    worker.arguments[:0] = with_limits(tmp_path / "limits", memory_max=1_000_000_000)
    worker.start()
    wait_until(lambda: cluster.json("status")["workers"], "the worker is listed")
    batch = Program(tmp_path, "batch", [BIN / "tickrec", "batch", "--all", "--workers"],
                    cluster.env)

    def plays():
        """One may have a second player, which makes its step 0."""
        return {pid for pid in (worker.process.pid, *worker.children()) if players_of(pid)}
    assert most_at_once(batch.start(), plays) <= 1


def most_at_once(batch, running):
    """One counts only if it was there both before and after all the others were seen."""
    most = 0
    while batch.process.poll() is None:
        most = max(most, len(running() & running()))
        time.sleep(0.01)
    assert batch.wait() == 0 and "3 passed" in batch.output.read_text()
    return most


def players_of(parent):
    def is_player(pid):
        with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline") as words:
            return "player" in words.read().split("\0")
    return set(filter(is_player, children_of(parent)))


def test_a_session_says_how_often_its_quota_held_it_up(shared_cluster, tmp_path):
    cluster = shared_cluster
    limits = with_limits(tmp_path / "limits", cpu_max="400000 100000", cpu_stat="usage_usec 0\n"
                         "nr_throttled 3")
    room = cluster.spawn("/usr/bin/env", *limits, BIN / "synthetic-room", "--world-mb", 5,
                         "--players", 4, "--mark", 10)
    session = room.wait_for("started")[0]["session"]
    room.wait_for("answer")
    (tmp_path / "limits/cpu.stat").write_text("usage_usec 0\nnr_throttled 10\n")
    room.stop()
    wait_until(lambda: "7 times, as its container had used up its CPU quota"
               in cluster.tickrec("show", session).stdout, "the stalls are shown")
