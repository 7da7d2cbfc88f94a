#!/usr/bin/python3
"""Measures the processor time of one first base: in the room, its uplink and three recorders.

Rooms of one step run one after another, over TLS. The same rooms, unrecorded, are taken off.
"""
import argparse
import ctypes
import json
import os
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from rig import (Cluster, cpu_seconds, ended_children_cpu_seconds,  # noqa: E402
                 enter_own_network, temporary_cluster)

PR_SET_CHILD_SUBREAPER = 36


def room_seconds(cluster: Cluster, *flags: str) -> float:
    """With its uplink, which outlives it and so becomes this process's child."""
    before = ended_children_cpu_seconds()
    room = cluster.room("--steps=1", "--world-mb=40", "--unique-percent=25", "--step-cpu-ms=0",
                        "--operations-per-ms=1000", *flags)
    assert room.wait() == 0, room.log.read_text()
    servers = {server.process.pid for server in cluster.servers.values()}
    children = Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()
    for uplink in set(map(int, children)) - servers:
        assert os.waitpid(uplink, 0)[1] == 0, room.log.read_text()
    return ended_children_cpu_seconds() - before


def measure(cluster: Cluster, maps: list[int], first_seed: int) -> dict[str, int]:
    recorders = -cpu_seconds(cluster.recorders)
    rooms = sum(room_seconds(cluster, f"--map={number}", f"--seed={seed}")
                - room_seconds(cluster, "--unrecorded")
                for seed, number in enumerate(maps, first_seed))
    recorders += cpu_seconds(cluster.recorders)
    parts = {"room_and_uplink_ms": rooms, "recorders_ms": recorders, "all_ms": rooms + recorders}
    return {name: round(1000 * seconds / len(maps)) for name, seconds in parts.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rooms", type=int, default=12, help="default: 12")
    rooms = parser.parse_args().rooms
    ip = enter_own_network()
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    with temporary_cluster(recorders=3, gateways=1, ip=ip, budget="2GB") as cluster:
        cluster.start()
        print(json.dumps({"new_map": measure(cluster, list(range(rooms)), 1),
                          "known_map": measure(cluster, [0] * rooms, 1 + rooms)}))


if __name__ == "__main__":
    main()
