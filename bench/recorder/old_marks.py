#!/usr/bin/python3
"""Times re-runs of marks that were saved while the shares filled up, long after their rooms ended.

Reference rooms are marked until presses are refused, and for a while after that. Other sessions
then evict all that no mark holds. Each re-run is a new process with an empty cache.
"""
import argparse
import json
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))
from cut_off import ROOMS, STEPS_PER_S, fill_disks  # noqa: E402
from rig import Cluster, temporary_cluster  # noqa: E402

REFERENCE = [*ROOMS["reference"], "--players", 64, "--lead-steps", 10 * STEPS_PER_S]
COUNT = 8
STEPS = 100 * STEPS_PER_S
BUDGET_MB = 600
OLD_AFTER_S = 20


def press_until_full(cluster: Cluster) -> list[dict[str, Any]]:
    presses = [range(20 * STEPS_PER_S + 11 * room, STEPS, 3 * STEPS_PER_S) for room in range(COUNT)]
    rooms = [cluster.room(*REFERENCE, "--steps", STEPS, "--seed", seed,
                          "--mark", ",".join(map(str, own))) for seed, own in enumerate(presses)]
    assert all(room.wait() == 0 for room in rooms)
    return [answer for room in rooms for answer in room.events("answer")]


def time_rerun(cluster: Cluster, mark: str) -> float:
    began = time.monotonic()
    assert cluster.json("rerun", mark)["verdict"] == "identical"
    return round(time.monotonic() - began, 2)


def measure(cluster: Cluster) -> dict[str, Any]:
    answers = press_until_full(cluster)
    saved = [answer["mark"] for answer in answers if not answer.get("refused")]
    assert len(saved) < len(answers), "the shares never filled"
    time.sleep(OLD_AFTER_S)
    fill_disks(cluster, BUDGET_MB)
    with ThreadPoolExecutor(4) as pool:
        times = list(pool.map(lambda mark: time_rerun(cluster, mark), saved))
    return {"presses": len(answers), "saved": len(saved), "median_s": statistics.median(times),
            "worst_s": max(times), "over_2_s": sum(seconds > 2 for seconds in times)}


def main() -> None:
    argparse.ArgumentParser(description=__doc__).parse_args()
    with temporary_cluster(recorders=4, gateways=1, budget=f"{BUDGET_MB}MB",
                           mark_share=0.3) as cluster:
        print(json.dumps(measure(cluster.start())))


if __name__ == "__main__":
    main()
