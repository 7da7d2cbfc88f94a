"""Paced rooms whose presses are re-run as they are saved, for opening.py and heavy.py."""
import statistics
import sys
import time
from collections.abc import Sequence
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from rerun_rig import REFERENCE, Timed, game_flag, time_answer  # noqa: E402
from rig import Cluster, Program  # noqa: E402

Figures = dict[str, list[float]]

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


def time_rerun(cluster: Cluster, room: Program, cores: Sequence[int], mark: str,
               *flags: object) -> Timed:
    """It must end in the live room's hash."""
    timed = time_answer(cluster, cores, ["rerun", mark, "--hashes", *flags],
                        {"verdict": "identical", "unverified_steps": []})
    live = {event["step"]: event.get("hash") for event in room.events("step")}
    assert timed.answer["hashes"][-1] == live[timed.answer["last_step"]]
    return timed


def await_game_seconds(room: Program, window: int, verbose: bool) -> float:
    """Waits for the room's end, and gives G for its last steps."""
    assert room.process.wait() == 0, room.log.read_text()
    if verbose:
        print(room.log.read_text(), file=sys.stderr)
    return float(sum(event.get("cpu_us", 0) + event.get("work_us", 0)
                     for event in room.events("step")[-window:])) / 1e6


def print_table(rooms: list[str], columns: list[Figures]) -> None:
    print(f"| Median; worst | {' | '.join(rooms)} |\n|---|{'--:|' * len(columns)}")
    for row in sorted(columns[0]):
        cells = (f"{statistics.median(column[row]):.2f}; {max(column[row]):.2f}"
                 for column in columns)
        print(f"| {row} | {' | '.join(cells)} |")
