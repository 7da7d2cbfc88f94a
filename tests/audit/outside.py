"""What the features run has outside its machines: a real S3 server, and a webhook's receiver."""
import contextlib
import ctypes
import http.server
import os
import queue
import random
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from plan import HOOK_PORT, OUTSIDE_HOST, STORE_KEY, STORE_PORT, Plan
from record import Record

MINIO = "minio/bin/minio"  # Under the programs' folder, where tests/e2e installs it.
CLONE_NEWNET = 0x40000000
METHODS = (b"GET", b"PUT", b"DELETE")


def in_background(work: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


class Store:
    """MinIO, in a network that has only loopback. Recorders reach it through a forwarded port."""

    def __init__(self, program: Path, folder: Path, record: Record) -> None:
        self.program, self.folder, self.record = program, folder, record
        self.requests = dict.fromkeys(METHODS, 0)
        self.listener = socket.create_server((OUTSIDE_HOST, STORE_PORT))
        self.orders: queue.Queue[None] = queue.Queue()
        (folder / "marks").mkdir(parents=True)
        in_background(self.live_apart)
        self.start()

    def start(self) -> None:
        self.orders.put(None)
        self.orders.join()

    def live_apart(self) -> None:
        """The threads and processes that this one starts are in its network."""
        if ctypes.CDLL(None).unshare(CLONE_NEWNET):
            os.abort()
        subprocess.run("ip link set lo up".split(), check=True)
        in_background(self.forward)
        user, password = STORE_KEY.split(":")
        while self.orders.get() is None:
            self.process = subprocess.Popen(
                [self.program, "server", "--quiet", f"--address=127.0.0.1:{STORE_PORT}",
                 self.folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
                env={"MINIO_ROOT_USER": user, "MINIO_ROOT_PASSWORD": password, "GOMAXPROCS": "2",
                     "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": str(self.folder.parent),
                     "PATH": os.environ["PATH"]})
            self.orders.task_done()

    def forward(self) -> None:
        while True:
            in_background(self.serve, self.listener.accept()[0])

    def serve(self, caller: socket.socket) -> None:
        with caller, contextlib.suppress(OSError):
            with socket.create_connection(("127.0.0.1", STORE_PORT)) as server:
                for end in (caller, server):
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                in_background(self.pump, server, caller)
                self.pump(caller, server)

    def pump(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if (method := data[:9].partition(b" /")[0]) in self.requests:
                    self.requests[method] += 1
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def store_pause(self, for_s: float) -> None:
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(for_s)
        self.process.send_signal(signal.SIGCONT)

    def store_crash(self, for_s: float) -> None:
        self.stop()
        time.sleep(for_s)
        self.start()

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()
        self.record.note("store", **{name.decode(): n for name, n in self.requests.items()})


def receive_events(plan: Plan, record: Record) -> None:
    """In the first half of the run it refuses one event in twenty, or hangs up on it."""
    dice = random.Random(f"{plan.seed} receiver")

    class Receiver(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            size = int(self.headers["Content-Length"])
            body = self.rfile.read(size)
            is_unwell = record.clock() < plan.size.seconds / 2 and dice.random() < 0.05
            status = dice.choice((500, 503, None)) if is_unwell else 200
            self.close_connection = status is None or len(body) < size
            if len(body) == size:
                record.note("hooked", status=status, body=body.decode(), **{
                    name: self.headers[f"webhook-{name}"]
                    for name in ("id", "timestamp", "signature")})
            if not self.close_connection:
                self.wfile.write(f"HTTP/1.1 {status} .\r\nContent-Length: 0\r\n\r\n".encode())

    server = http.server.ThreadingHTTPServer((OUTSIDE_HOST, HOOK_PORT), Receiver)
    server.handle_error = lambda *_: None  # Gateways are killed in mid-request.
    server.serve_forever()


class Outside(contextlib.AbstractContextManager["Outside"]):
    """Its record is that of one more machine."""

    def __init__(self, plan: Plan, programs: Path, folder: Path, start_unix_s: float) -> None:
        (folder / "records").mkdir(exist_ok=True)
        self.record = Record(folder / "records", plan.machines, lambda: time.time() - start_unix_s)
        self.store = Store(programs / MINIO, folder / "data/store", self.record)
        in_background(receive_events, plan, self.record)
        in_background(self.follow_schedule, plan)

    def follow_schedule(self, plan: Plan) -> None:
        for fault in plan.store_faults():
            time.sleep(max(0, fault.at_s - self.record.clock()))
            self.record.note("fault", fault=fault.kind)
            getattr(self.store, fault.kind)(fault.for_s)

    def __exit__(self, *_: object) -> None:
        self.store.stop()
