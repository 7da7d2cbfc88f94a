#!/usr/bin/python3
"""What it costs to get a mark's worlds: new and old, whole and in parts, for each kind of room.

Each room is paced, and has three recorders of its own that use TLS. Every re-run starts with no
cache, and must end in the live room's hash. A room takes about a minute and a half.
Example: bench/reruns/opening.py reference drifting --window-s 30
"""
import argparse
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))
from presses import (ROOMS, Figures, await_game_seconds, await_mark, counter_mb,  # noqa: E402
                     print_table, time_rerun)
from rerun_rig import CORES, STEPS_PER_S  # noqa: E402
from rig import Cluster, cpu_seconds, enter_own_network, temporary_cluster  # noqa: E402


def measure(cluster: Cluster, kind: str, options: argparse.Namespace) -> Figures:
    window = options.window_s * STEPS_PER_S
    age = options.age_s * STEPS_PER_S
    steps = [age + window + 67 + 307 * number for number in range(options.presses)]
    room = cluster.room(*(flag.format(folder=cluster.folder) for flag in ROOMS[kind]),
                        "--players=64", "--unique-percent=25", f"--age-steps={age}",
                        "--age-players=64", f"--lead-steps={window}", f"--steps={steps[-1] + 300}",
                        *(f"--mark={step}" for step in steps))
    figures = defaultdict(list)

    def rerun(mark: str, cores: int, *flags: object) -> tuple[float, float]:
        before = cpu_seconds(cluster.recorders)
        timed = time_rerun(cluster, room, CORES[:cores], mark, *flags)
        if options.verbose:
            print(kind, cores, *flags, timed.answer["times_ms"], file=sys.stderr)
        return timed.seconds, timed.cpu_seconds + cpu_seconds(cluster.recorders) - before

    marks = []
    for step in steps:
        marks.append(await_mark(room, step))
        figures["New mark, all cores: s"].append(rerun(marks[-1], options.cores)[0])
    figures["G: s"] = [await_game_seconds(room, window, options.verbose)]
    figures["Sent by the room in all: MB"] = [counter_mb(cluster, "received_bytes")]

    splits = {mark: cluster.json("rerun", mark).get("split_steps", []) for mark in marks}

    def ways(mark: str, last: int) -> dict[str, list[tuple[Any, ...]]]:
        ends = [last - window, *splits[mark], last]
        return {"Old mark, one core": [(1,)], "Old mark, all cores": [(options.cores,)],
                "Its parts, apart": [(1, "--from", first, "--to", end)
                                     for first, end in zip(ends, ends[1:])]}

    for way in ways(marks[0], steps[0]):
        served = counter_mb(cluster, "served_bytes")
        for mark, last in zip(marks, steps):
            clock, cpu = zip(*(rerun(mark, *part) for part in ways(mark, last)[way]))
            figures[f"{way}: s"].append(max(clock))
            figures[f"{way}: CPU s, with recorders'"].append(sum(cpu))
        figures[f"{way}: MB"] = [(counter_mb(cluster, "served_bytes") - served) / len(marks)]
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rooms", nargs="*", default=list(ROOMS), help=", ".join(ROOMS))
    parser.add_argument("--window-s", type=int, default=10)
    parser.add_argument("--age-s", type=int, default=60, help="before the first window")
    parser.add_argument("--presses", type=int, default=3)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--verbose", action="store_true", help="print each re-run's stages")
    options = parser.parse_args()
    ip = enter_own_network()
    columns = []
    for kind in options.rooms:
        with temporary_cluster(recorders=3, gateways=1, budget="4GB", ip=ip) as cluster:
            columns.append(measure(cluster.start(), kind, options))
    print_table(options.rooms, columns)


if __name__ == "__main__":
    main()
