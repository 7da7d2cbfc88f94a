#!/usr/bin/python3
"""Times webhooks on a cluster that uses TLS: a lone event, a release of every mark, and edits
beside hooks whose receivers hang. It checks that each event arrives."""
import argparse
import json
import queue
import socket
import statistics
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))
from rig import enter_own_network, fill_with_marks, temporary_cluster  # noqa: E402

PATIENCE_S = 120
HUNG_HOOKS = 15
ARRIVALS: queue.Queue[tuple[float, dict[str, Any]]] = queue.Queue()


class Receiver(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        ARRIVALS.put((time.monotonic(), event["data"]))
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_: Any) -> None:
        pass


def spread(times_s: list[float]) -> str:
    return f"p50 {1000 * statistics.median(times_s):.0f} ms, worst {1000 * max(times_s):.0f}"


def time_edits(cluster: Any, mark: str, count: int, title: str) -> None:
    edits_s, events_s = [], []
    for _ in range(count):
        owner, began = f"owner-{time.monotonic_ns()}", time.monotonic()
        cluster.tickrec("edit", mark, "--owner", owner)
        edits_s.append(time.monotonic() - began)
        arrived, event = ARRIVALS.get(timeout=PATIENCE_S)
        assert event["changes"] == {"owner": owner}
        events_s.append(arrived - began)
        time.sleep(0.3)
    print(f"{title}: an edit takes {spread(edits_s)}; its event {spread(events_s)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--edits", type=int, default=40)
    parser.add_argument("--marks", type=int, default=2000)
    options = parser.parse_args()
    with temporary_cluster(recorders=5, gateways=3, ip=enter_own_network()) as cluster:
        fill_with_marks(cluster.start(), options.marks)
        marks = [mark["id"] for mark in cluster.json("marks", "--limit=0")["marks"]]
        server = ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster.tickrec("hook", "add", f"http://127.0.0.1:{server.server_port}",
                        "--events=mark.edited,mark.released")
        time_edits(cluster, marks[0], options.edits, "One hook")

        hung = socket.create_server(("127.0.0.1", 0))
        for number in range(HUNG_HOOKS):
            cluster.tickrec("hook", "add", f"http://127.0.0.1:{hung.getsockname()[1]}/{number}")
        time_edits(cluster, marks[0], options.edits, f"And {HUNG_HOOKS} that hang")

        began, untold = time.monotonic(), set(marks)
        cluster.tickrec("release", *marks, "--yes")
        released_s = time.monotonic() - began
        while untold:
            untold.discard(ARRIVALS.get(timeout=PATIENCE_S)[1]["mark"]["id"])
        print(f"Releasing {len(marks)} marks took {released_s:.2f} s, and all were told of after "
              f"{time.monotonic() - began:.2f}")


if __name__ == "__main__":
    main()
