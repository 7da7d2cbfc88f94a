#!/usr/bin/python3
"""Times how long presses that piled up during a partition take to be answered after it.

The rooms share one core, and each recorder has another. It needs root and nft, and runs in a
network namespace of its own.
"""
import argparse
import json
import os
import time

from cut_off import ROOMS, ROOMS_GROUP, RULES, STEPS_PER_S, nft
from recordings import expect_exact, wait_for_step  # type: ignore
from rig import BIN, Cluster, enter_own_network, temporary_cluster

BEFORE_S = 10
RERUN_ONE_IN = 100


def drain(cluster: Cluster, room_count: int, presses: int) -> dict[str, float]:
    cores = sorted(os.sched_getaffinity(0))
    for number, recorder in enumerate(cluster.recorders, 1):
        for thread in os.listdir(f"/proc/{recorder.process.pid}/task"):
            os.sched_setaffinity(int(thread), [cores[number % len(cores)]])
    first = (BEFORE_S + 1) * STEPS_PER_S
    steps = range(first, first + presses // room_count)
    nft(cluster, RULES)
    rooms = [cluster.spawn("/usr/bin/taskset", "-c", cores[0], "setpriv", "--regid", ROOMS_GROUP,
                           "--keep-groups", BIN / "synthetic-room", "--players", 64,
                           *ROOMS["reference"], "--mark", ",".join(map(str, steps)))
             for _ in range(room_count)]
    wait_for_step(rooms[0], BEFORE_S * STEPS_PER_S)
    nft(cluster, "add rule ip cut received ct mark 1 drop")
    for room in rooms:
        wait_for_step(room, steps.stop + STEPS_PER_S)
    nft(cluster, "flush chain ip cut received")

    healed = time.monotonic()
    rooms[0].wait_for("answer")
    first_s = time.monotonic() - healed
    answers = [room.wait_for("answer", len(steps)) for room in rooms]
    last_s = time.monotonic() - healed
    for room, own in zip(rooms, answers):
        assert [answer for answer in own if "text" in answer] == []
        for answer in own[::RERUN_ONE_IN]:
            expect_exact(cluster, room, answer["mark"])
    return {"presses": room_count * len(steps), "first_answer_s": round(first_s, 1),
            "last_answer_s": round(last_s, 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--presses", type=int, default=1000, help="in all; default: 1000")
    parser.add_argument("--rooms", type=int, default=2, help="each takes 512 at most; default: 2")
    options = parser.parse_args()
    with temporary_cluster(recorders=5, gateways=1, ip=enter_own_network()) as cluster:
        print(json.dumps(drain(cluster.start(), options.rooms, options.presses)))


if __name__ == "__main__":
    main()
