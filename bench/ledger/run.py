#!/usr/bin/python3
"""The ledger on real recorders: edits, a leader's death, and a keeper's restart and replacement."""
import argparse
import json
import re
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))
from rig import BIN, Cluster, Program, cpu_seconds, run, temporary_cluster, wait_until  # noqa: E402


def load(cluster: Cluster, *words: object) -> Any:
    env = {**cluster.env, "TICKREC_CONFIG": str(cluster.folder / "server.toml")}
    return json.loads(run(BIN / "ledger-load", *words, env=env).stdout)


def keepers(cluster: Cluster) -> list[Program]:
    """The leader is first."""
    found = load(cluster, "enrol", 0)
    return sorted((r for r in cluster.recorders if r.listen in found["keepers"]),
                  key=lambda keeper: int(keeper.listen != found["leader"]))


def times(result: Any) -> str:
    return "p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f} ms, worst {max_ms:.0f} ms of {count}".format(
        **result)


def describe(what: str, recorder: Program) -> None:
    status = Path(f"/proc/{recorder.process.pid}/status").read_text()
    memory_kb = int(re.findall(r"RssAnon:\s*(\d+)", status)[0])
    disk_bytes = sum(file.stat().st_size for file in recorder.data.glob("*.keeper"))
    before = cpu_seconds([recorder])
    time.sleep(5)
    print(f"{what}: {memory_kb / 1e3:.0f} MB of memory, {disk_bytes / 1e6:.0f} MB of ledger, "
          f"{(cpu_seconds([recorder]) - before) / 5:.2%} of a core when idle")


def measure_faults(cluster: Cluster, marks: int) -> None:
    with ThreadPoolExecutor() as pool:
        for what, fault in ("frozen", signal.SIGSTOP), ("killed", signal.SIGKILL):
            leader = keepers(cluster)[0]
            editing = pool.submit(load, cluster, "edit", marks, 1, 4)
            time.sleep(1)
            leader.signal(fault)
            failed = time.monotonic()
            print(f"Edits while the leader is {what}: {times(editing.result())}")
            leader.signal(signal.SIGCONT)
        pinging = pool.submit(load, cluster, "ping", keepers(cluster)[0].listen, 25)
        editing = pool.submit(load, cluster, "edit", marks, 1, 25)
        wait_until(lambda: leader not in keepers(cluster), "it is replaced")
        print(f"It is replaced after {time.monotonic() - failed:.1f} s")
        print(f"Edits meanwhile: {times(editing.result())}")
        print(f"Pings of the new leader meanwhile: {times(pinging.result())}")
    restarted = keepers(cluster)[1]
    restarted.kill()
    began = time.monotonic()
    restarted.start()
    wait_until(lambda: restarted.log.read_text().count("recorder ready") == 2, "it is ready")
    print(f"A keeper serves again {time.monotonic() - began:.1f} s after a restart")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--marks", type=int, default=1_000_000)
    parser.add_argument("--keepers", type=int, default=9, choices=(5, 7, 9))
    options = parser.parse_args()
    with temporary_cluster(recorders=options.keepers + 1, gateways=1, budget="20GB") as cluster:
        cluster.start().gateways[0].kill()
        wait_until(lambda: len(keepers(cluster)) == options.keepers, "all have their seats")
        began = time.monotonic()
        load(cluster, "enrol", options.marks)
        print(f"Enrolled {options.marks} marks in {time.monotonic() - began:.1f} s")
        seated = keepers(cluster)
        describe("The leader", seated[0])
        describe("No keeper", next(r for r in cluster.recorders if r not in seated))
        for clients in 1, 64:
            print(f"Edits by {clients} for 5 s:",
                  times(load(cluster, "edit", options.marks, clients, 5)))
        measure_faults(cluster, options.marks)


if __name__ == "__main__":
    main()
