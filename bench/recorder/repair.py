#!/usr/bin/python3
"""Times the repair of marks that share nothing, against what the hardware allows. It needs root.

  disk   one of 13 recorders is destroyed, and all share a disk. The limit is what twelve plain
         writers then get from that disk
  links  the same, and each recorder has a link of its own. The limit is twelve times its speed
  far    three recorders fill three others, which are far away. The limit is what nine plain
         connections carry there

The rate is from the first megabyte that is copied to the last. Meanwhile a room makes holds.
"""
import argparse
import json
import os
import random
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from rig import Cluster, Program, enter_own_network, temporary_cluster, wait_until  # noqa: E402

OTHERS = 12
NEAR_IP = "10.0.0.1"
GRACE_S = 20
SINK = """import socket, sys, threading
def drain(connection):
    while connection.recv(1 << 20): pass
server = socket.create_server((sys.argv[1], 20000))
print('{"event": "ready"}', flush=True)
while True: threading.Thread(target=drain, args=[server.accept()[0]]).start()"""


def shell(commands: str) -> None:
    subprocess.run(["sh", "-ec", f"PATH=$PATH:/usr/sbin; {commands}"], check=True)


def add_recorder(cluster: Cluster, ip: str, network: str = "", **settings: str) -> Program:
    cluster.ip = ip
    recorder = cluster.add("recorder", **settings)
    if network:
        recorder.arguments[:0] = ["nsenter", f"--net={network}"]
    cluster.recorders.append(recorder)
    return recorder


def add_behind_link(cluster: Cluster, number: int, mbit: int) -> None:
    holder = cluster.spawn("/usr/bin/unshare", "--net", "sh", "-c",
                           """echo '{"event": "ready"}'; exec sleep 3600""")
    holder.wait_for("ready")
    pid, ip = holder.process.pid, f"10.1.0.{number + 2}"
    limit = f"root tbf rate {mbit}mbit burst 256kb latency 20ms"
    shell(f"ip link add name port{number} type veth peer name eth0 netns {pid};"
          f"ip link set port{number} master switch up; tc qdisc add dev port{number} {limit};"
          f"nsenter --target={pid} --net sh -ec 'ip link set lo up; ip link set eth0 up;"
          f"ip address add {ip}/24 dev eth0; ip route add default via 10.1.0.1;"
          f"tc qdisc add dev eth0 {limit}'")
    add_recorder(cluster, ip, f"/proc/{pid}/ns/net")


def load(cluster: Cluster, holders: list[Program], *arguments: object) -> Program:
    return cluster.spawn("recorder-load", *arguments, TICKREC_CONFIG=str(cluster.config),
                         TICKREC_RECORDERS=",".join(holder.listen for holder in holders))


def stored_mb(recorders: list[Program]) -> float:
    total = 0
    for recorder in recorders:
        for file in os.scandir(recorder.data):
            with suppress(FileNotFoundError):
                total += file.stat().st_size if file.name.endswith(".kept-objects") else 0
    return total / 1e6


def disk_mb_per_s(folder: Path, mb: float) -> float:
    began = time.monotonic()
    shell("".join(f"dd if=/dev/zero of={folder}/plain-{n} bs=1000000 count={round(mb / OTHERS)} "
                  "conv=fsync status=none & " for n in range(OTHERS)) + "wait")
    return mb / (time.monotonic() - began)


def link_mb_per_s(cluster: Cluster, site: dict[str, str]) -> float:
    seconds, connections = 4, 9
    cluster.spawn("/usr/bin/nsenter", f"--net={site['network']}", sys.executable, "-c", SINK,
                  site["address"]).wait_for("ready")

    def pour(_: int) -> float:
        with socket.create_connection((site["address"], 20000)) as connection:
            end, sent = time.monotonic() + seconds, 0
            while time.monotonic() < end:
                connection.sendall(bytes(10**6))
                sent += 1
        return sent / seconds

    with ThreadPoolExecutor(connections) as pool:
        return sum(pool.map(pour, range(connections)))


def watch(targets: list[Program], mb: float) -> tuple[float, list[int]]:
    """The seconds that copying takes, and the MB that are copied in each."""
    before, deadline = stored_mb(targets), time.monotonic() + 600
    while stored_mb(targets) < before + 1:
        assert time.monotonic() < deadline, "repair has not begun"
        time.sleep(0.02)
    began, by_second = time.monotonic(), [0.0]
    while by_second[-1] < mb:
        assert time.monotonic() < deadline, f"repair has stopped: {by_second}"
        time.sleep(0.02)
        by_second += by_second[-1:] * (int(time.monotonic() - began) + 1 - len(by_second))
        by_second[-1] = stored_mb(targets) - before
    return time.monotonic() - began, [round(b - a) for a, b in zip([0.0, *by_second], by_second)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("limit", choices=["disk", "links", "far"])
    parser.add_argument("--gb", type=float, default=1, help="that are copied; default: 1")
    parser.add_argument("--mark-mb", type=float, default=20, help="default: 20")
    parser.add_argument("--mbit", type=int, default=250, help="of each link; default: 250")
    parser.add_argument("--round-trip-ms", type=int, default=80, help="default: 80")
    options = parser.parse_args()
    enter_own_network()
    shell(f"ip address add {NEAR_IP}/32 dev lo")
    marks, mark_bytes = round(options.gb * 1e3 / options.mark_mb), round(options.mark_mb * 1e6)
    mb = marks * options.mark_mb
    with temporary_cluster(recorders=0, gateways=1, ip=NEAR_IP, budget="100GB") as cluster:
        if options.limit == "far":
            [site] = cluster.spawn("far-site", options.round_trip_ms).wait_for("ready")
            near = [add_recorder(cluster, NEAR_IP, zone="near") for _ in range(3)]
            targets = [add_recorder(cluster, site["address"], site["network"], zone="far")
                       for _ in range(3)]
        elif options.limit == "links":
            shell("ip link add name switch type bridge; ip address add 10.1.0.1/24 dev switch;"
                  "ip link set switch up")
            for number in range(OTHERS + 1):
                add_behind_link(cluster, number, options.mbit)
        else:
            for _ in range(OTHERS + 1):
                add_recorder(cluster, NEAR_IP)
        cluster.start()

        if options.limit == "far":
            limit = link_mb_per_s(cluster, site)
            # A zone that is down while marks are saved is sent them all when it is back.
            for recorder in targets:
                recorder.kill()
            assert load(cluster, near, "worlds", marks, mark_bytes).process.wait() == 0
            time.sleep(GRACE_S)
            for recorder in targets:
                recorder.start()
            bystanders = near
        else:
            lost, *targets = cluster.recorders
            draw = random.Random(1)
            holders = [[lost, *draw.sample(targets, 2)] for _ in range(marks)]
            with ThreadPoolExecutor(3) as pool:
                assert not any(pool.map(lambda some: load(cluster, some, "worlds", 1, mark_bytes)
                                        .process.wait(), holders))
            lost.kill()
            time.sleep(GRACE_S - 1)
            bystanders = targets[:3]

        room = load(cluster, bystanders, "stream", 1, 10, 12_000, 0, 10)
        seconds, by_second = watch(targets, mb)
        assert room.process.wait() == 0
        wait_until(lambda: not int(cluster.json("marks", "--limit=1", "--state=short")["total"]),
                   "no mark is short")
        if options.limit == "disk":
            limit = disk_mb_per_s(cluster.folder, mb)
        if options.limit == "links":
            limit = OTHERS * options.mbit / 8
        holds_ms = sorted(room.events()[0]["hold_ms"])
        print(json.dumps({"mb_by_second": by_second, "mb_per_s": round(mb / seconds),
                          "limit_mb_per_s": round(limit),
                          "median_hold_ms": round(holds_ms[len(holds_ms) // 2]),
                          "slowest_hold_ms": round(holds_ms[-1]),
                          "percent": round(100 * mb / seconds / limit)}))


if __name__ == "__main__":
    main()
