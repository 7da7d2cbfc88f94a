#!/usr/bin/python3
"""Measures the processor time of a whole checkpoint, from its room to a re-run.

Rooms run one after another, over TLS to three recorders, and their steps do no work. For a first
base, a reference room is marked at once, and the same room unrecorded is taken off. For a shortcut,
a room is marked once its scattered writes have changed most records, and one with no mark is taken
off. Each figure is the median over the rooms.
"""
import argparse
import ctypes
import json
import os
import statistics
import sys
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from rig import (Cluster, cpu_seconds, ended_children_cpu_seconds,  # noqa: E402
                 enter_own_network, temporary_cluster)

PR_SET_CHILD_SUBREAPER = 36
REFERENCE = ["--world-mb=40", "--unique-percent=25", "--steps=2"]
HEAVY = ["--world-mb=42", "--unique-percent=40", "--dirty-kb-per-step=1000", "--unpaced",
         "--dirty-pattern=scattered", "--steps=64", "--checkpoint-steps=30", "--lead-steps=2"]


def cost_of_room(cluster: Cluster, *flags: str) -> Counter[str]:
    """Seconds, by part."""
    cost: Counter[str] = Counter()
    began, before = cpu_seconds(cluster.recorders), ended_children_cpu_seconds()
    # With no folder for unsent sessions, a room that ends at once does not copy its base there.
    room = cluster.room("--operations-per-ms=1000", *flags, TICKREC_UNSENT=os.devnull)
    os.waitid(os.P_PID, room.process.pid, os.WEXITED | os.WNOWAIT)
    own = cpu_seconds([room])
    assert room.process.wait() == 0, room.log.read_text()
    # An uplink that outlives its room becomes this process's child.
    servers = {server.process.pid for server in cluster.servers.values()}
    children = Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()
    for uplink in set(map(int, children)) - servers:
        assert os.waitpid(uplink, 0)[1] == 0, room.log.read_text()
    stored = cpu_seconds(cluster.recorders)
    cost.update({"room": own, "uplink": ended_children_cpu_seconds() - before - own,
                 "storing": stored - began})
    for mark in {event["mark"] for event in room.events() if "mark" in event}:
        before = ended_children_cpu_seconds()
        assert cluster.json("rerun", mark)["verdict"] == "identical"
        cost.update({"serving": cpu_seconds(cluster.recorders) - stored,
                     "rerun": ended_children_cpu_seconds() - before})
    return cost


def cost_of_base(cluster: Cluster, number: int, known_map: bool = False) -> Counter[str]:
    own = [f"--map={0 if known_map else number}", f"--seed={1000 * known_map + number}"]
    cost = cost_of_room(cluster, *REFERENCE, *own, "--mark=1")
    cost.subtract(cost_of_room(cluster, *REFERENCE, "--unrecorded"))
    return cost


def cost_of_shortcut(cluster: Cluster, number: int) -> Counter[str]:
    def own(first: int) -> list[str]:
        return [f"--map={first + number}", f"--seed={first + number}"]
    cost = cost_of_room(cluster, *HEAVY, *own(2000), "--mark=63")
    cost.subtract(cost_of_room(cluster, *HEAVY, *own(3000)))
    return cost


def main() -> None:
    kinds: dict[str, Callable[[Cluster, int], Counter[str]]] = {
        "base": cost_of_base, "known_map": partial(cost_of_base, known_map=True),
        "shortcut": cost_of_shortcut}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rooms", type=int, default=7, help="of each kind; default: 7")
    parser.add_argument("--only", choices=kinds)
    options = parser.parse_args()
    ip = enter_own_network()
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    with temporary_cluster(recorders=3, gateways=1, ip=ip, budget="4GB") as cluster:
        cluster.start()
        for kind in [options.only] if options.only else kinds:
            costs = [kinds[kind](cluster, number) for number in range(options.rooms)]
            medians = {f"{part}_ms": round(1000 * statistics.median(cost[part] for cost in costs))
                       for part in costs[0]}
            print(json.dumps({"checkpoint": kind, **medians}))


if __name__ == "__main__":
    main()
