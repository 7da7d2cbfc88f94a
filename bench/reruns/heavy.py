#!/usr/bin/python3
"""Presses in heavy rooms, with the default window: F8-to-rerun, and what a press costs whom.

Each room is paced, and has eight recorders of its own that use TLS, and eight workers with a core
each. Presses are re-run on those and on eight cores of one machine in turn, with no cache, and must
end in the live room's hash. Needs ten cores. A room takes about a minute and a half.
Example: bench/reruns/heavy.py scattered --verbose
"""
import argparse
import sys
import time
from collections import defaultdict
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from presses import (ROOMS, Figures, await_game_seconds, await_mark, counter_mb,  # noqa: E402
                     print_table, time_rerun)
from rerun_rig import CORES, STEPS_PER_S  # noqa: E402
from rig import Cluster, Program, cpu_seconds, enter_own_network, temporary_cluster  # noqa: E402

WINDOW = 30 * STEPS_PER_S
WAYS: dict[str, list[str]] = {"workers": ["--workers", "--cold"], "eight cores": []}


def uplink_seconds(room: Program) -> float:
    return sum(int((task / "schedstat").read_text().split()[0]) / 1e9
               for pid in room.children() for task in Path(f"/proc/{pid}/task").iterdir())


def measure(cluster: Cluster, kind: str, options: argparse.Namespace) -> Figures:
    age = options.age_s * STEPS_PER_S
    steps = [age + WINDOW + 67 + 337 * number for number in range(options.presses)]
    flags = [*ROOMS[kind], *(f"--mark={step}" for step in steps)]
    room = cluster.room(*flags, "--players=64", "--unique-percent=40", f"--age-steps={age}",
                        "--age-players=64", f"--lead-steps={WINDOW}", f"--steps={steps[-1] + 420}")
    figures = defaultdict(list)

    def rerun(mark: str, way: str) -> float:
        timed = time_rerun(cluster, room, CORES[-8:], mark, *WAYS[way])
        pieces = timed.answer.get("pieces", [])
        spent_ms = sum(piece["cpu_ms"] for piece in pieces) + timed.answer.get("abandoned_ms", 0)
        figures[f"{way}: CPU s"].append(timed.cpu_seconds + spent_ms / 1e3)
        figures[f"{way}: pieces"].append(len(pieces) or len(timed.answer["split_steps"]) + 1)
        if options.verbose:
            print(kind, way, timed.answer["times_ms"], *pieces, sep="\n  ", file=sys.stderr)
        return timed.seconds

    def costs() -> dict[str, float]:
        return {"A press: MB sent by the room": counter_mb(cluster, "received_bytes"),
                "A press: MB served by recorders": counter_mb(cluster, "served_bytes"),
                "A press: the uplink's CPU s": uplink_seconds(room),
                "A press: the recorders' CPU s": cpu_seconds(cluster.recorders)}

    while not any(event["step"] > steps[0] - 150 for event in room.events("step")[-1:]):
        time.sleep(0.5)
    marks, before = [], costs()
    for number, step in enumerate(steps):
        marks.append(await_mark(room, step))
        way = list(WAYS)[number % len(WAYS)]
        seconds = rerun(marks[-1], way)
        figures[f"{way}: new mark, s"].append(seconds + room.events("answer")[-1]["ack_us"] / 1e6)
    time.sleep(2)
    for name, after in costs().items():
        figures[name] = [(after - before[name]) / len(steps)]
    figures["G: s"] = [await_game_seconds(room, WINDOW, options.verbose)]
    figures["Late steps, from the first press on"] = [
        sum(event["late"] for event in room.events("step") if event["step"] >= steps[0])]
    for way in WAYS:
        figures[f"{way}: old mark, s"] = [rerun(mark, way) for mark in marks[-2:]]
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rooms", nargs="*", default=["scattered", "sweep", "brawl"])
    parser.add_argument("--age-s", type=int, default=30, help="before the first window")
    parser.add_argument("--presses", type=int, default=4)
    parser.add_argument("--verbose", action="store_true", help="print each re-run's pieces")
    options = parser.parse_args()
    ip = enter_own_network()
    columns = []
    for kind in options.rooms:
        with temporary_cluster(recorders=8, gateways=1, workers=8, budget="2GB", ip=ip) as cluster:
            for worker, core in zip(cluster.workers, CORES[-8:]):
                worker.arguments[:0] = ["/usr/bin/taskset", "-c", str(core)]
            columns.append(measure(cluster.start(), kind, options))
    print_table(options.rooms, columns)


if __name__ == "__main__":
    main()
