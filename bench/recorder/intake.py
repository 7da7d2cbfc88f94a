#!/usr/bin/python3
"""Times one recorder's intake of checkpoints over TLS, with its disk full and evicting.

It runs in a network namespace of its own.
"""
import argparse
import json
import os
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from rig import cpu_seconds, enter_own_network, temporary_cluster  # noqa: E402

SENDERS = 6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=8, help="the recorder's; default: 8")
    parser.add_argument("--gb", type=float, default=3, help="that are sent; default: 3")
    options = parser.parse_args()
    ip = enter_own_network()
    with temporary_cluster(recorders=1, gateways=1, budget="1GB", ip=ip) as cluster:
        cores = sorted(os.sched_getaffinity(0))
        [recorder] = cluster.init().recorders
        cluster.gateways[0].start()
        os.sched_setaffinity(0, cores[:options.cores])
        recorder.start()
        os.sched_setaffinity(0, cores[options.cores:] or cores)
        cluster.wait_ready()
        pid = recorder.process.pid

        def loop_seconds() -> float:
            return int(Path(f"/proc/{pid}/task/{pid}/schedstat").read_text().split()[0]) / 1e9

        began, loop_before, cpu_before = time.monotonic(), loop_seconds(), cpu_seconds([recorder])
        senders = [cluster.spawn("recorder-load", "fill", int(options.gb * 1e9 / SENDERS),
                                 TICKREC_CONFIG=str(cluster.config)) for _ in range(SENDERS)]
        assert all(sender.process.wait() == 0 for sender in senders)
        print(json.dumps({
            "mb_per_s": round(options.gb * 1e3 / (time.monotonic() - began)),
            "loop_s_per_gb": round((loop_seconds() - loop_before) / options.gb, 2),
            "cpu_s_per_gb": round((cpu_seconds([recorder]) - cpu_before) / options.gb, 2)}))


if __name__ == "__main__":
    main()
