"""A recorder's or a gateway's machine: runs the server, breaks it on schedule, and watches."""
import contextlib
import os
import shutil
import signal
import threading
import time

from plan import GATEWAY_PORT, RECORDER_PORT, WORKER_PORT


class Server:
    def __init__(self, machine, role, port, *flags):
        self.machine, self.role, self.data = machine, role, machine.data / role
        listen = machine.host if machine.on_loopback else "0.0.0.0"
        self.flags = [f"--listen={listen}:{port}", f"--advertise={machine.host}:{port}",
                      f"--data={self.data}", *flags]
        self.being_broken = threading.Lock()
        self.start()
        machine.thread(self.notice_death)

    def start(self):
        self.process = self.machine.spawn("server", "tickrec", self.role, *self.flags)

    def notice_death(self):
        while True:
            time.sleep(1)
            with self.being_broken:
                if self.process.poll() is not None:
                    self.machine.note("server_died", role=self.role, code=self.process.returncode)
                    self.start()

    @contextlib.contextmanager
    def down(self, number, for_s):
        with self.being_broken:
            self.process.send_signal(number)
            self.process.wait()
            yield
            time.sleep(for_s)
            self.start()

    def crash(self, for_s):
        with self.down(signal.SIGKILL, for_s):
            pass

    def restart(self, for_s):
        with self.down(signal.SIGTERM, for_s):
            pass

    def wipe(self, for_s):
        with self.down(signal.SIGKILL, for_s):
            shutil.rmtree(self.data)

    def pause(self, for_s):
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(for_s)
        self.process.send_signal(signal.SIGCONT)

    def old_disk(self, for_s):
        """Goes back to a copy of the folder, which knows nothing of later marks and releases."""
        copy = self.data.with_name("old-disk")
        with self.down(signal.SIGKILL, 0):
            shutil.copytree(self.data, copy)
        time.sleep(for_s)
        with self.down(signal.SIGKILL, 0):
            shutil.rmtree(self.data)
            copy.rename(self.data)

    def corrupt(self, _):
        """Inverts a byte in every 100 kB of every file, under the running server."""
        dice = self.machine.dice("corrupt")
        for path in sorted(self.data.iterdir()):
            with contextlib.suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
                size = os.fstat(file.fileno()).st_size
                for _ in range(-(-size // 100_000)):
                    at = dice.randrange(size)
                    inverted = bytes(255 - byte for byte in os.pread(file.fileno(), 1, at))
                    os.pwrite(file.fileno(), inverted, at)

    def follow_schedule(self):
        for fault in self.machine.plan.own_faults(self.machine.index):
            if fault.at_s > self.machine.booted_s:
                self.machine.sleep_until(fault.at_s)
                self.machine.note("fault", fault=fault.kind)
                getattr(self, fault.kind)(fault.for_s)


def file_sizes(folder):
    sizes = {}
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                status = os.stat(os.path.join(parent, name))
                sizes[status.st_ino, name] = max(status.st_size, status.st_blocks * 512)
    return sizes


def watch_disk(machine, folder):
    """A listing takes time, so only bytes that two listings in a row both saw are counted."""
    while True:
        peak = 0
        for _ in range(20):
            first, second = file_sizes(folder), file_sizes(folder)
            peak = max(peak, sum(min(size, second.get(key, 0)) for key, size in first.items()))
            time.sleep(0.05)
        machine.note("disk", peak_bytes=peak)


def watch_status(machine):
    own_gateway = machine.gateways[machine.plan.gateways.index(machine.index)]
    while True:
        status, outcome = machine.tickrec("status", "--all", "--gateways", own_gateway)
        up = [recorder for recorder in status.get("recorders", []) if recorder["up"]]
        if up:
            machine.note("status", marks=status["marks"], up=len(up),
                         held_bytes=sum(recorder["held_bytes"] for recorder in up),
                         share_bytes=sum(recorder["share_bytes"] for recorder in up),
                         evicted_bytes=sum(r["counters"].get("evicted_bytes", 0) for r in up))
        time.sleep(0.5)


def start_recorder(machine):
    server = Server(machine, "recorder", RECORDER_PORT, f"--budget={machine.plan.size.budget_mb}MB")
    machine.thread(server.follow_schedule)
    machine.thread(watch_disk, machine, server.data)


def start_gateway(machine):
    machine.thread(Server(machine, "gateway", GATEWAY_PORT).follow_schedule)
    machine.thread(watch_status, machine)
    if machine.index == machine.plan.gateways[-1]:
        Server(machine, "worker", WORKER_PORT, "--jobs=2")
