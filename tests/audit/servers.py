"""A recorder's or a gateway's machine: runs the server, breaks it on schedule, and watches."""
import contextlib
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import triage
from desk import Desk
from footprint import footprint
from machine import Machine, stale_s
from page import Reader
from plan import (CLONE_PORT, COLD_AFTER_S, DAY_S, GATEWAY_PORT, OUTSIDE_HOST, STORE_COPIES,
                  STORE_KEY, STORE_PORT, WORKER_PORT)
from scripts import Scripts
from visitors import Visitors

FAKETIME = Path("/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1")
FEATURE_FLAGS = ["--idle-memory=100kB", f"--cold-after={COLD_AFTER_S}s",
                 f"--cold-store=s3://marks/old?endpoint=http://{OUTSIDE_HOST}:{STORE_PORT}",
                 f"--cold-store-key={STORE_KEY}", f"--cold-store-copies={STORE_COPIES}"]
FEATURE_COUNTERS = ("vouches", "made_bytes", "paged_out_sessions", "paged_in_sessions")


def wrong_clock(error_s: int) -> dict[str, str]:
    return {"LD_PRELOAD": str(FAKETIME.resolve(strict=True)), "FAKETIME": f"{error_s:+}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}


class Server:
    def __init__(self, machine: Machine, role: str, port: int, *flags: object) -> None:
        self.machine, self.role, self.data = machine, role, machine.data / f"{role}-{port}"
        self.address = f"{machine.host}:{port}"
        self.port, self.flags = port, flags
        self.clock_error_s = machine.plan.clock_error_s(machine.index)
        self.being_broken = threading.Lock()
        self.start()
        machine.thread(self.notice_death)
        if machine.plan.is_outage:
            machine.thread(self.watch_footprint)

    def command(self, port: int, data: Path) -> list[object]:
        host = self.machine.host
        listen = host if self.machine.on_loopback else "0.0.0.0"
        return ["tickrec", self.role, f"--listen={listen}:{port}", f"--advertise={host}:{port}",
                f"--data={data}", *self.flags]

    def start(self) -> None:
        error_s = self.clock_error_s
        self.process = self.machine.spawn("server", *self.command(self.port, self.data),
                                          variables=wrong_clock(error_s) if error_s else {},
                                          stderr=subprocess.PIPE, errors="replace")
        self.machine.thread(self.read_log, self.process)

    def read_log(self, process: subprocess.Popen[str]) -> None:
        for line in process.stderr:
            os.write(self.machine.log.fileno(), line.encode())
            if evicted := re.search(r"event=evicted session=(\w+)", line):
                self.machine.note("evicted", recorder=process.pid, session=evicted[1])

    def notice_death(self) -> None:
        while True:
            time.sleep(1)
            with self.being_broken:
                if self.process.poll() is not None:
                    self.machine.note("server_died", role=self.role, code=self.process.returncode)
                    self.start()

    def watch_footprint(self) -> None:
        while True:
            time.sleep(2)
            if taken := footprint(self.process.pid):
                self.machine.note("footprint", role=self.role, address=self.address, **taken)

    @contextlib.contextmanager
    def down(self, number: int, for_s: float) -> Iterator[None]:
        with self.being_broken:
            self.process.send_signal(number)
            self.process.wait()
            yield
            time.sleep(for_s)
            self.start()

    def crash(self, for_s: float) -> None:
        with self.down(signal.SIGKILL, for_s):
            pass

    def restart(self, for_s: float) -> None:
        with self.down(signal.SIGTERM, for_s):
            pass

    def upgrade(self, for_s: float) -> None:
        with self.down(signal.SIGTERM, for_s):
            self.machine.upgrade()

    def wipe(self, for_s: float) -> None:
        with self.down(signal.SIGKILL, for_s):
            shutil.rmtree(self.data)

    def pause(self, for_s: float) -> None:
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(for_s)
        self.process.send_signal(signal.SIGCONT)

    def stutter(self, for_s: float) -> None:
        """Slow, but never silent for long."""
        until = self.machine.now() + for_s
        while self.machine.now() < until:
            self.pause(0.3)
            time.sleep(0.02)

    def fail_syncs(self, for_s: float) -> None:
        calls = "fsync,fdatasync"
        tracer = subprocess.Popen(["strace", "-f", "-p", str(self.process.pid), f"--trace={calls}",
                                   f"--inject={calls}:error=EIO"], stderr=subprocess.PIPE)
        tracer.stderr.readline()  # It says when it has attached.
        began = self.machine.now()
        with contextlib.suppress(subprocess.TimeoutExpired):
            tracer.communicate(timeout=for_s)
        ended = self.machine.now()
        tracer.terminate()
        self.machine.note("failed_syncs", address=self.address, began=began, ended=ended,
                          count=tracer.communicate()[1].count(b"INJECTED"))

    def retire(self, for_s: float) -> None:
        """Drains the recorder, and erases it as soon as that is said to be safe."""
        _, outcome = self.machine.tickrec("drain", self.address)
        listing, _ = self.machine.tickrec("marks", "--limit", 0, "--holder", self.address)
        elsewhere = {mark["id"]: [holder["address"] for holder in mark["holders"]
                                  if holder["address"] != self.address]
                     for mark in listing.get("marks", [])}
        self.machine.note("drained", elsewhere=elsewhere, **outcome)
        if outcome["code"] == 0:
            self.wipe(for_s)

    def old_disk(self, for_s: float) -> None:
        """Goes back to a copy of the folder, which knows nothing of later marks and releases."""
        copy = self.data.with_name("old-disk")
        with self.down(signal.SIGKILL, 0):
            shutil.copytree(self.data, copy)
        time.sleep(for_s)
        with self.down(signal.SIGKILL, 0):
            shutil.rmtree(self.data)
            copy.rename(self.data)

    def clone(self, for_s: float) -> None:
        """Takes a backup, and later tries it at another address, with the live settings."""
        copy = self.data.with_name("clone")
        with self.down(signal.SIGKILL, 0):
            shutil.copytree(self.data, copy)
        time.sleep(for_s / 4)
        clone = self.machine.spawn("server", *self.command(CLONE_PORT, copy))
        time.sleep(for_s * 3 / 4)
        self.machine.note("cloned", code=clone.poll())
        clone.kill()
        clone.wait()
        shutil.rmtree(copy)

    def fast_clock(self, for_s: float) -> None:
        """By more than a released mark is kept."""
        self.clock_error_s = 9 * DAY_S
        self.crash(0)
        time.sleep(for_s)
        self.clock_error_s = 0
        self.crash(0)

    def corrupt(self, _: float) -> None:
        """Inverts a byte in every 100 kB of every file, under the running server."""
        dice = self.machine.dice("corrupt")
        for path in sorted(self.data.iterdir()):
            with contextlib.suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
                size = os.fstat(file.fileno()).st_size
                for _ in range(-(-size // 100_000)):
                    at = dice.randrange(size)
                    inverted = bytes(255 - byte for byte in os.pread(file.fileno(), 1, at))
                    os.pwrite(file.fileno(), inverted, at)

    def follow_schedule(self, only: str | None = None) -> None:
        for fault in self.machine.plan.own_faults(self.machine.index):
            if fault.at_s > self.machine.booted_s and only in (None, fault.kind):
                self.machine.sleep_until(fault.at_s)
                self.machine.note("fault", fault=fault.kind)
                getattr(self, fault.kind)(fault.for_s)


def file_sizes(folder: Path) -> dict[tuple[int, str], int]:
    sizes = {}
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                status = os.stat(os.path.join(parent, name))
                sizes[status.st_ino, name] = max(status.st_size, status.st_blocks * 512)
    return sizes


def watch_disk(machine: Machine, folder: Path) -> None:
    """A listing takes time, so only bytes that two listings in a row both saw are counted."""
    while True:
        peak = 0
        for _ in range(20):
            first, second = file_sizes(folder), file_sizes(folder)
            peak = max(peak, sum(min(size, second.get(key, 0)) for key, size in first.items()))
            time.sleep(0.05)
        machine.note("disk", peak_bytes=peak)


def watch_list(machine: Machine, own_gateway: str) -> None:
    while True:
        listing, outcome = machine.tickrec("marks", "--limit", 0, "--gateways", own_gateway)
        if outcome["code"] == 0:
            machine.note_list("list", listing["marks"], began=outcome["began"],
                              silent=listing["silent_recorders"], stale_s=stale_s(listing))
        time.sleep(0.5)


def watch_status(machine: Machine, own_gateway: str) -> None:
    while True:
        status, outcome = machine.tickrec("status", "--all", "--gateways", own_gateway)
        up = [recorder for recorder in status.get("recorders", []) if recorder["up"]]
        if up:
            machine.note("status", marks=status["marks"], up=len(up),
                         keepers=status.get("ledger", {}).get("keepers"),
                         held_bytes=sum(recorder["held_bytes"] for recorder in up),
                         share_bytes=sum(recorder["share_bytes"] for recorder in up),
                         copied_holds=sum(r["counters"].get("copied_holds", 0) for r in up),
                         evicted_bytes=sum(r["counters"].get("evicted_bytes", 0) for r in up),
                         counters={name: sum(r["counters"].get(name, 0) for r in up)
                                   for name in FEATURE_COUNTERS})
        time.sleep(0.5)


def keep_breaking_a_worker(machine: Machine) -> None:
    worker, dice = Server(machine, "worker", WORKER_PORT, "--jobs=2"), machine.dice("worker")
    while machine.under_load():
        time.sleep(dice.uniform(2, 12))
        dice.choice((worker.crash, worker.pause, worker.restart))(dice.uniform(0, 4))


def start_recorder(machine: Machine) -> None:
    plan, zone = machine.plan, machine.plan.zone(machine.index)
    flags = [f"--budget={plan.size.budget_mb}MB"] + ([f"--zone={zone}"] if zone else [])
    flags += FEATURE_FLAGS * plan.is_features
    for port in plan.recorder_ports(machine.index):
        server = Server(machine, "recorder", port, *flags)
        machine.thread(server.follow_schedule)
        machine.thread(watch_disk, machine, server.data)
    if plan.has_many_workers:
        machine.thread(keep_breaking_a_worker, machine)


def start_gateway(machine: Machine, desk: Desk) -> None:
    gateway = Server(machine, "gateway", GATEWAY_PORT)
    machine.thread(gateway.follow_schedule)
    machine.thread(watch_status, machine, gateway.address)
    machine.thread(watch_list, machine, gateway.address)
    certificate = gateway.data / "web.pem"
    machine.thread(lambda: Visitors(machine, gateway.address, certificate).keep_visiting())
    machine.thread(lambda: Scripts(machine, gateway.address, certificate).keep_running())
    if machine.plan.is_changes:
        triage.start_scripts(machine, certificate)
    if machine.plan.is_engines:
        machine.thread(lambda: Reader(desk, certificate).work())
    if machine.index == machine.plan.gateways[-1]:
        worker = Server(machine, "worker", WORKER_PORT, "--jobs=2")
        machine.thread(worker.follow_schedule, "upgrade")
