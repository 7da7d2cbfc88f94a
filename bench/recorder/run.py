#!/usr/bin/python3
"""Measures real recorder processes on loopback. Each benchmark prints one line of JSON.

  logs       rooms' logs taken by one core, with three copies
  jetstream  the same for the peer (needs Debian's nats-server)
  streams    logs, bases and marks on full disks: rooms for one core, and the time of a hold
  crowded    the time of a hold at one recorder that shares a core with four games, while 30 others
             send it bases as fast as it takes them, over TLS (needs two cores)
  restart    a recorder's restart, with many marks held
  repair     two of five recorders are destroyed: the time until every mark has three copies
  soak       memory, open files and disk, in rounds that each write the budget and release marks
"""
import argparse
import asyncio
import itertools
import json
import os
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import jetstream

sys.path.append(str(Path(__file__).resolve().parents[1]))
from rig import (Cluster, Program, cpu_seconds, enter_own_network,  # noqa: E402
                 temporary_cluster, wait_until)

LOG_BYTES = 12_000  # A second of the reference room's log,
BASE_BYTES = 1_300_000  # and a minute of its checkpoints, its share of a start included.
CONNECTIONS = 20

Figures = dict[str, Any]
Options = argparse.Namespace


def memory_mb(program: Program, field: str = "VmHWM:") -> int:
    status = Path(f"/proc/{program.process.pid}/status").read_text()
    return round(int(status.split(field)[1].split()[0]) * 1.024 / 1000)


def rooms_per_core(runs: int, cpu_s: float) -> int:
    """A run is one second of one room, and three servers each take it."""
    return round(3 * runs / cpu_s)


def start_load(cluster: Cluster, recorders: Iterable[Program], *arguments: object) -> Program:
    return cluster.spawn("recorder-load", *arguments, TICKREC_CONFIG=str(cluster.config),
                         TICKREC_RECORDERS=",".join(r.listen for r in recorders))


def send(cluster: Cluster, *arguments: object, processes: int = 1) -> list[Figures]:
    """Runs recorder-load on all recorders, and returns each process's result."""
    return results_of([start_load(cluster, cluster.recorders, *arguments)
                       for _ in range(processes)])


def results_of(loads: list[Program]) -> list[Figures]:
    for load in loads:
        assert load.process.wait() == 0, load.log.read_text()
    return [load.events()[0] for load in loads]


def hold_times(results: list[Figures]) -> Figures:
    if holds := sorted(ms for result in results for ms in result["hold_ms"]):
        return {"hold_ms": {"count": len(holds), "p50": holds[len(holds) // 2],
                            "p99": holds[len(holds) * 99 // 100], "max": holds[-1]}}
    return {}


def stream(cluster: Cluster, options: Options, base_bytes: int, marks_per_s: int) -> Figures:
    before = cpu_seconds(cluster.recorders)
    results = send(cluster, "stream", options.rooms // CONNECTIONS, options.seconds, LOG_BYTES,
                   base_bytes, marks_per_s / CONNECTIONS, processes=CONNECTIONS)
    cpu_s = cpu_seconds(cluster.recorders) - before
    figures: Figures = {"rooms_per_core": rooms_per_core(sum(r["runs"] for r in results), cpu_s),
                        "memory_mb": max(map(memory_mb, cluster.recorders))}
    return {**figures, **hold_times(results)}


def logs(cluster: Cluster, options: Options) -> Figures:
    return stream(cluster.start(), options, 0, 0)


def streams(cluster: Cluster, options: Options) -> Figures:
    send(cluster.start(), "fill", options.budget_mb * 10**6)
    figures = stream(cluster, options, BASE_BYTES, options.marks_per_s)
    counters = cluster.json("status")["recorders"][0]["counters"]
    return {**figures, **{name: counters.get(name, 0) for name in
                          ("evicted_bytes", "written_compaction_bytes", "peak_used_bytes")}}


def peer(cluster: Cluster, options: Options) -> Figures:
    servers = [Program(cluster.folder, f"nats-{i}",
                       jetstream.server_arguments(cluster.folder, cluster.ip, i), cluster.env)
               for i in range(3)]
    cluster.programs += [server.start() for server in servers]
    port = asyncio.run(jetstream.create_stream(cluster.ip, options.budget_mb * 10**6))
    before = cpu_seconds(servers)
    runs = asyncio.run(jetstream.publish(cluster.ip, port, options.rooms, options.seconds,
                                         LOG_BYTES, CONNECTIONS))
    return {"rooms_per_core": rooms_per_core(runs, cpu_seconds(servers) - before),
            "memory_mb": max(map(memory_mb, servers))}


def crowded(cluster: Cluster, options: Options) -> Figures:
    own_core, *other_cores = cores = sorted(os.sched_getaffinity(0))
    recorder = cluster.start().recorders[0]
    recorder.stop()
    os.sched_setaffinity(0, [own_core])
    recorder.start()
    for _ in range(4):
        cluster.room("--unrecorded", "--world-mb=1", "--step-cpu-ms=3")
    os.sched_setaffinity(0, other_cores)
    cluster.wait_ready()
    time.sleep(2)
    for _ in range(30):
        start_load(cluster, [recorder], "fill", 10**12, 512_000)
    time.sleep(1)

    def received_mb() -> float:
        recorders = cluster.json("status", code=None)["recorders"]
        return float(sum(r["counters"].get("received_bytes", 0) for r in recorders) / 1e6)

    before = received_mb()
    room = start_load(cluster, [recorder], "stream", 1, options.seconds, LOG_BYTES, 0,
                      options.marks_per_s)
    figures = hold_times(results_of([room]))
    os.sched_setaffinity(0, cores)
    return {**figures, "bulk_mb_per_s": round((received_mb() - before) / options.seconds)}


def restart(cluster: Cluster, options: Options) -> Figures:
    send(cluster.start(), "marks", options.marks, 10, 1)
    recorder = cluster.recorders[0]
    recorder.kill()
    for path in recorder.data.iterdir():
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    started = time.monotonic()
    recorder.start()
    figures = {"marks": options.marks}
    for figure, event, count in (("ready_s", "recorder ready", 2), ("listed_s", "caught up", 1)):
        wait_until(lambda: recorder.log.read_text().count(event) >= count, event)
        figures[figure] = round(time.monotonic() - started, 2)
    return {**figures, "memory_mb": memory_mb(recorder)}


def repair(cluster: Cluster, options: Options) -> Figures:
    """Marks have four holds of 43 pieces. Meanwhile a room makes new ones, which are timed."""
    cluster.recorders += [cluster.add("recorder") for _ in range(2)]
    cluster.gateways += [cluster.add("gateway") for _ in range(2)]
    triples = list(itertools.combinations(cluster.start().recorders, 3))
    results_of([start_load(cluster, triple, "marks", options.marks // len(triples), 40, 4)
                for triple in triples])
    time.sleep(20)  # A new hold's grace.
    survivors = cluster.recorders[2:]
    before = {"recorders": cpu_seconds(survivors), "gateways": cpu_seconds(cluster.gateways)}
    for recorder in cluster.recorders[:2]:
        recorder.kill()
    started = time.monotonic()
    room = start_load(cluster, survivors, "stream", 1, 60, LOG_BYTES, BASE_BYTES, 5)

    def seconds_until(done: Callable[[], bool]) -> float:
        while not done():
            assert time.monotonic() < started + 600, cluster.json("status", code=None)
            time.sleep(0.5)
        return round(time.monotonic() - started, 1)

    def count(*conditions: str) -> int:
        return int(cluster.json("marks", "--limit", "1", *conditions)["total"])

    def windows_are_whole() -> bool:
        """A recorder is given a mark's window before its other holds."""
        return all(count() <= count("--holder", r.name) for r in survivors)

    time.sleep(5)
    return {"marks": options.marks, "windows_s": seconds_until(windows_are_whole),
            "all_holds_s": seconds_until(lambda: count("--state", "short") == 0),
            "recorders_cpu_s": round(cpu_seconds(survivors) - before["recorders"], 1),
            "gateways_cpu_s": round(cpu_seconds(cluster.gateways) - before["gateways"], 1),
            **hold_times(results_of([room]))}


def soak(cluster: Cluster, options: Options) -> Figures:
    recorder, rounds = cluster.start().recorders[0], []
    end = time.monotonic() + options.seconds
    while time.monotonic() < end:
        send(cluster, "stream", 20, 30, LOG_BYTES, BASE_BYTES, 2)
        send(cluster, "fill", options.budget_mb * 10**6)
        cluster.tickrec("release", "--room", "benchmark", "--yes")
        rounds.append((memory_mb(recorder, "VmRSS:"),
                       len(os.listdir(f"/proc/{recorder.process.pid}/fd"))))
    memory, files = zip(*rounds)
    return {"memory_mb": memory, "open_files": files,
            **cluster.json("status")["recorders"][0]["counters"]}


BENCHMARKS = {"logs": logs, "jetstream": peer, "streams": streams, "crowded": crowded,
              "restart": restart, "repair": repair, "soak": soak}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("benchmarks", nargs="+", choices=BENCHMARKS)
    for name, default in {"rooms": 1000, "seconds": 20, "budget-mb": 1200, "marks-per-s": 20,
                          "marks": 50_000}.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    options = parser.parse_args()
    network = {"ip": enter_own_network()} if "crowded" in options.benchmarks else {}
    for name in options.benchmarks:
        # After the repair, three recorders have what five had.
        budget_mb = options.budget_mb * (2 if name == "repair" else 1)
        with temporary_cluster(recorders=3, gateways=1, budget=f"{budget_mb}MB",
                               **(network if name == "crowded" else {})) as cluster:
            print(json.dumps({"benchmark": name, **BENCHMARKS[name](cluster, options)}), flush=True)


if __name__ == "__main__":
    main()
