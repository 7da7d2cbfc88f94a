#!/usr/bin/python3
"""Times `tickrec edit`, from start to exit, on a quiet cluster that uses TLS, and checks each."""
import argparse
import statistics
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from rig import enter_own_network, fill_with_marks, temporary_cluster  # noqa: E402


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--edits", type=int, default=300)
    options = parser.parse_args()
    with temporary_cluster(recorders=12, gateways=3, ip=enter_own_network()) as cluster:
        fill_with_marks(cluster.start(), 1)
        marks = [mark["id"] for mark in cluster.json("marks", "--limit=0")["marks"]]
        times_ms = []
        for number in range(options.edits):
            mark, owner = marks[number % len(marks)], f"owner-{number}"
            began = time.monotonic()
            cluster.tickrec("edit", mark, "--owner", owner)
            times_ms.append(1000 * (time.monotonic() - began))
            assert cluster.json("show", mark)["facts"]["owner"] == owner
    print(f"Edits: p50 {statistics.median(times_ms):.1f} ms, "
          f"p99 {statistics.quantiles(times_ms, n=100, method='inclusive')[-1]:.1f} ms, "
          f"worst {max(times_ms):.1f} ms of {options.edits}")


if __name__ == "__main__":
    main()
