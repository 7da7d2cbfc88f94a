#!/usr/bin/python3
"""Cuts real rooms off from every recorder, on disks that are kept full, and checks what follows.

Testers go on pressing F8. Once the network is back, every press must be saved whole, and re-run as
the room played it. It needs root and nft, and runs in a network namespace of its own.
"""
import argparse
import json
import sys
import time
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))
from rig import BIN, Cluster, Program, enter_own_network, run, temporary_cluster  # noqa: E402
from recordings import expect_exact, newest_step, wait_for_step  # type: ignore  # noqa: E402

STEPS_PER_S = 30
BEFORE_S = 70
ROOMS = {
    "light": ["--world-mb", 40],
    "reference": ["--world-mb", 40, "--unique-percent", 25, "--step-cpu-ms", 2,
                  "--dirty-kb-per-step", 16],
    # Its bases outgrow the uplink's buffer.
    "heavy": ["--world-mb", 24, "--dirty-kb-per-step", 20, "--dirty-pattern", "sweep"],
}
# Rooms run in a group of their own, whose connections this marks. Another program may get a port
# that a room has just used, so a new connection starts unmarked.
ROOMS_GROUP = 47110
RULES = f"""table ip cut {{
  chain sent {{ type filter hook output priority 0; tcp flags == syn ct mark set 0;
                meta skgid {ROOMS_GROUP} ct mark set 1; }};
  chain received {{ type filter hook input priority 0; }};
}}"""


def nft(cluster: Cluster, command: str) -> None:
    run("nft", command, env=cluster.env)


def fill_disks(cluster: Cluster, megabytes: int) -> None:
    fill = cluster.spawn("recorder-load", "fill", megabytes * 10**6,
                         TICKREC_CONFIG=str(cluster.config),
                         TICKREC_RECORDERS=",".join(r.listen for r in cluster.recorders))
    assert fill.wait() == 0, fill.log.read_text()


def start_room(cluster: Cluster, name: str, presses: range) -> Program:
    return cluster.spawn("/usr/bin/setpriv", "--regid", ROOMS_GROUP, "--keep-groups",
                         BIN / "synthetic-room", "--room", name, "--players", 64, *ROOMS[name],
                         "--mark", ",".join(map(str, presses)))


def cut_off(cluster: Cluster, seconds: int, budget_mb: int) -> dict[str, Any]:
    first, last = BEFORE_S * STEPS_PER_S, (BEFORE_S + seconds) * STEPS_PER_S
    presses = range(first + 5 * STEPS_PER_S, last, 45 * STEPS_PER_S)
    nft(cluster, RULES)
    rooms = [start_room(cluster, name, presses) for name in ROOMS]
    wait_for_step(rooms[0], first)
    nft(cluster, "add rule ip cut received ct mark 1 drop")
    while min(map(newest_step, rooms)) < last:
        fill_disks(cluster, budget_mb // 8)
        time.sleep(10)
    assert not any(room.events("answer") for room in rooms)
    nft(cluster, "flush chain ip cut received")

    healed = time.monotonic()
    answers = [room.wait_for("answer", len(presses)) for room in rooms]
    answered_s = round(time.monotonic() - healed, 1)
    for room, own in zip(rooms, answers):
        assert [answer for answer in own if "text" in answer] == []
        for answer in own:
            expect_exact(cluster, room, answer["mark"])
        expect_exact(cluster, room, room.events("started")[0]["session"],
                     "--from", first, "--to", last)
    counters = cluster.json("status")["recorders"][0]["counters"]
    return {"cut_off_s": seconds, "presses_saved": len(rooms) * len(presses),
            "all_answered_after_s": answered_s, "evicted_bytes": counters["evicted_bytes"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=600, help="default: 600")
    parser.add_argument("--budget-mb", type=int, default=600, help="default: 600")
    options = parser.parse_args()
    enter_own_network()
    with temporary_cluster(recorders=3, gateways=1, budget=f"{options.budget_mb}MB") as cluster:
        fill_disks(cluster.start(), options.budget_mb)
        print(json.dumps(cut_off(cluster, options.seconds, options.budget_mb)))


if __name__ == "__main__":
    main()
