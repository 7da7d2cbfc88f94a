#!/usr/bin/python3
"""What a fleet's servers cost each other: at rest, while marks are made, and verifying a backlog.

Each machine is a real recorder and a real worker, which call over TLS. It needs root and nft.
TICKREC_TEST_BUILD names another build.
"""
import argparse
import json
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
import rig  # noqa: E402

SEEDS = 32  # The recorders that settings name, as in the load driver.
MARKS_OF_A_ROOM = 50
Kinds = dict[str, list[rig.Program]]


def count_traffic(kinds: Kinds) -> None:
    """At each kind's own ports, so without the calls that it makes."""
    counters, rules = "", ""
    for kind, servers in kinds.items():
        ports = "{" + ",".join(server.listen.split(":")[1] for server in servers) + "}"
        counters += f"counter {kind} {{}}\ncounter {kind}_new {{}}\n"
        rules += (f"tcp dport {ports} counter name {kind}\ntcp sport {ports} counter name {kind}\n"
                  f"tcp dport {ports} tcp flags == syn counter name {kind}_new\n")
    table = f"table ip t {{\n{counters}chain c {{\ntype filter hook input priority 0\n{rules}}}\n}}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def totals(kinds: Kinds) -> dict[str, list[float]]:
    listed = json.loads(subprocess.check_output(["nft", "-j", "list", "counters"]))["nftables"]
    seen = {item["counter"]["name"]: item["counter"] for item in listed if "counter" in item}
    return {kind: [1000 * rig.cpu_seconds(servers), seen[kind]["packets"],
                   seen[kind]["bytes"] / 1000, seen[f"{kind}_new"]["packets"]]
            for kind, servers in kinds.items()}


def verified(kinds: Kinds) -> int:
    return sum(worker.log.read_text().count("mark re-run") for worker in kinds["worker"])


@contextmanager
def measured(title: str, kinds: Kinds) -> Iterator[None]:
    began, before, verified_before = time.monotonic(), totals(kinds), verified(kinds)
    yield
    seconds, after = time.monotonic() - began, totals(kinds)
    print(f"{title}: {seconds:.0f} s, {verified(kinds) - verified_before} marks verified")
    print("  each, a second    CPU ms   packets        KB  connections")
    for kind, servers in kinds.items():
        rates = [(b - a) / seconds / len(servers) for a, b in zip(before[kind], after[kind])]
        print(f"  {kind:14}" + "".join(f"{rate:10.2f}" for rate in rates), flush=True)


def save_marks(cluster: rig.Cluster, count: int) -> None:
    rig.play(cluster, "--world-mb=1", "--step-cpu-ms=0", "--players=1", f"--steps={count + 1}",
             *[f"--mark={step + 1}" for step in range(count)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=500)
    parser.add_argument("--backlog", type=int, default=2000, help="marks")
    parser.add_argument("--seconds", type=int, default=20, help="of each measurement")
    options = parser.parse_args()

    with rig.temporary_cluster(recorders=SEEDS, gateways=3, budget="200MB",
                               ip=rig.enter_own_network()) as cluster:
        seeds = list(cluster.init().recorders)
        cluster.recorders += [cluster.add("recorder") for _ in range(options.machines - SEEDS)]
        workers = [cluster.add("worker", jobs=2) for _ in range(options.machines)]
        for server in cluster.servers.values():
            server.start()
        cluster.wait_ready()
        time.sleep(options.seconds)
        seats = rig.wait_until(lambda: cluster.json("status")["ledger"]["keepers"],
                               "there is a ledger")
        keepers = [server for server in cluster.recorders if server.listen in seats]
        kinds = {"gateway": cluster.gateways, "keeper": keepers,
                 "seed": [server for server in seeds if server not in keepers],
                 "recorder": [one for one in cluster.recorders[SEEDS:] if one not in keepers],
                 "worker": workers}
        count_traffic(kinds)

        with measured("At rest", kinds):
            time.sleep(options.seconds)
        with measured("A mark a second for 100 machines", kinds), ThreadPoolExecutor() as pool:
            for _ in range(options.seconds):
                pool.submit(save_marks, cluster, max(1, options.machines // 100))
                time.sleep(1)
        with measured("Saving a backlog", kinds), ThreadPoolExecutor(16) as pool:
            rooms = options.backlog // MARKS_OF_A_ROOM
            list(pool.map(save_marks, [cluster] * rooms, [MARKS_OF_A_ROOM] * rooms))
        with measured("After it", kinds):
            time.sleep(options.seconds)


if __name__ == "__main__":
    main()
