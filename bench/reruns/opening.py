#!/usr/bin/python3
"""What it costs to get a mark's worlds: new and old, whole and in parts, for each kind of room.

Each room is paced, and has three recorders of its own that use TLS. Every re-run starts with no
cache, and must end in the live room's hash. A room takes about a minute and a half.
Example: bench/reruns/opening.py reference drifting --window-s 30
"""
import argparse
import statistics
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))
from rerun_rig import CORES, REFERENCE, STEPS_PER_S, game_flag, time_answer  # noqa: E402
from rig import Cluster, Program, cpu_seconds, enter_own_network, temporary_cluster  # noqa: E402

SPEED = "--operations-per-ms=550000"
ROOMS = {
    "reference": REFERENCE,
    "drifting": [*REFERENCE, "--dirty-pattern=drifting"],
    "slow-loading": [*REFERENCE, "--load-s=10", "--map-folder={folder}"],
    "brawl": [game_flag("brawl"), "--world-mb=40"],
    "scattered": [SPEED, "--step-cpu-ms=4", "--world-mb=42", "--dirty-kb-per-step=70",
                  "--dirty-pattern=scattered"],
    "sweep": [SPEED, "--step-cpu-ms=3", "--world-mb=100", "--dirty-kb-per-step=500",
              "--dirty-pattern=sweep"]}


def counter_mb(cluster: Cluster, name: str) -> float:
    time.sleep(1.2)  # For the recorders' next reports.
    return float(sum(recorder["counters"].get(name, 0)
                     for recorder in cluster.json("status")["recorders"])) / 1e6


def await_mark(room: Program, step: int) -> str:
    with open(room.output) as lines:
        text = ""
        while room.process.poll() is None:
            *whole, text = (text + lines.read()).split("\n")
            for line in whole:
                if '"mark":' in line and f'"step":{step}' in line.replace(" ", ""):
                    return str(line.split('"mark":')[1].split('"')[1])
            time.sleep(0.002)
    raise RuntimeError(room.log.read_text())


def measure(cluster: Cluster, kind: str, options: argparse.Namespace) -> dict[str, list[float]]:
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
        timed = time_answer(cluster, CORES[:cores], ["rerun", mark, "--hashes", *flags],
                            {"verdict": "identical", "unverified_steps": []})
        live = {event["step"]: event.get("hash") for event in room.events("step")}
        assert timed.answer["hashes"][-1] == live[timed.answer["last_step"]]
        if options.verbose:
            print(kind, cores, *flags, timed.answer["times_ms"], file=sys.stderr)
        return timed.seconds, timed.cpu_seconds + cpu_seconds(cluster.recorders) - before

    marks = []
    for step in steps:
        marks.append(await_mark(room, step))
        figures["New mark, all cores: s"].append(rerun(marks[-1], options.cores)[0])
    assert room.process.wait() == 0, room.log.read_text()
    if options.verbose:
        print(room.log.read_text(), file=sys.stderr)
    figures["G: s"] = [sum(event.get("cpu_us", 0) + event.get("work_us", 0)
                           for event in room.events("step")[-window:]) / 1e6]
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
    print(f"| Medians | {' | '.join(options.rooms)} |\n|---|{'--:|' * len(columns)}")
    for row in columns[0]:
        cells = (f"{statistics.median(column[row]):.2f}" for column in columns)
        print(f"| {row} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
