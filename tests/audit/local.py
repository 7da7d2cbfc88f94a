"""The whole audit on one computer, where a machine is a few sessions of processes."""
import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from outside import Outside
from plan import Plan

WARM_UP_S = 3


def all_pids() -> Iterator[int]:
    return map(int, filter(str.isdigit, os.listdir("/proc")))


def has_ended(pid: int) -> bool:
    return pid != 0 and not os.path.exists(f"/proc/{pid}/exe")


def sessions_with_home(home: Path) -> Iterator[int]:
    """An uplink leads a session of its own, and keeps its room's environment. The sender that it
    starts stays in that session when the uplink has ended."""
    for pid in all_pids():
        with contextlib.suppress(OSError):
            session = os.getsid(pid)
            if session == pid or has_ended(session):
                variables = Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")
                if f"HOME={home}".encode() in variables:
                    yield session


def processes_in(sessions: set[int]) -> Iterator[tuple[int, str]]:
    """The pid and name of each live process of these sessions."""
    for pid in all_pids():
        with contextlib.suppress(OSError):
            # On a busy computer, reading every process's file would make a fault seconds late.
            if os.getsid(pid) in sessions:
                start, _, rest = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")
                # Its first thread can be dead while others still hold its files.
                if not rest.startswith("Z") or len(os.listdir(f"/proc/{pid}/task")) > 1:
                    yield pid, start.partition("(")[2]


class LocalMachine:
    """Stands in for the owner's faults. A power loss here keeps what was not synced, and a
    partition freezes the machine's tickrec processes while its rooms play on."""

    def __init__(self, command: list[object], index: int, data: Path) -> None:
        self.command = [str(word) for word in (*command, "--index", index, "--data", data)]
        self.data = data
        self.start()

    @staticmethod
    def make_network() -> str:
        """Gives the first three numbers of the machines' addresses."""
        return "127." + ".".join(str(random.SystemRandom().randrange(2, 250)) for _ in range(2))

    def start(self) -> None:
        self.process = subprocess.Popen(self.command, start_new_session=True)

    def sessions(self) -> set[int]:
        return {self.process.pid, *sessions_with_home(self.data)}

    def signal(self, number: int, only: str | None = None,
               sessions: set[int] | None = None) -> list[int]:
        pids = [pid for pid, name in processes_in(sessions or self.sessions())
                if only in (None, name)]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        return pids

    def shut_down(self) -> None:
        self.signal(signal.SIGSTOP)  # Or one process would act on the death of another.
        sessions = self.sessions()  # One that is dying no longer shows its environment.
        while self.signal(signal.SIGKILL, sessions=sessions | self.sessions()):
            time.sleep(0.01)
        self.process.wait()

    def begin(self, fault: str) -> None:
        if fault == "partition":
            self.signal(signal.SIGSTOP, only="tickrec")
        else:
            self.shut_down()
        if fault == "destroy":
            shutil.rmtree(self.data)

    def undo(self, fault: str) -> None:
        if fault == "partition":
            self.signal(signal.SIGCONT, only="tickrec")
        else:
            self.start()


def run(plan: Plan, programs: Path, released: Path, folder: Path,
        machine_class: type[LocalMachine]) -> None:
    """Leaves the records in folder/records."""
    network = machine_class.make_network()
    hosts = ",".join(f"{network}.{index + 1}" for index in range(plan.machines))
    installed = released if plan.all_upgraded_s() else programs
    subprocess.run([installed / "bin/tickrec", "init", folder / "credentials", "--gateways",
                    "unused:1"], check=True, stdout=subprocess.DEVNULL)
    start_unix_s = time.time() + WARM_UP_S
    command = [sys.executable, "-B", Path(__file__).parent, "machine", "--size", plan.size_name,
               "--seed", plan.seed, "--hosts", hosts, "--start", start_unix_s,
               "--credentials", folder / "credentials", "--programs", programs,
               "--released", released, "--records", folder / "records"]
    acts = [(fault.at_s + delay_s, act, fault) for fault in plan.owners_faults()
            for delay_s, act in ((0, machine_class.begin), (fault.for_s, machine_class.undo))]
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, folder / "data", ignore_errors=True)
        if plan.is_features:
            stack.enter_context(Outside(plan, programs, folder, start_unix_s))
        machines = []
        for index in range(plan.machines):
            machines.append(machine_class(command, index, folder / f"data/{index}"))
            stack.callback(machines[-1].shut_down)
        for at_s, act, fault in sorted(acts, key=lambda entry: entry[0]):
            time.sleep(max(0, start_unix_s + at_s - time.time()))
            for index in fault.machines:
                act(machines[index], fault.kind)
        for index in plan.room_machines:
            machines[index].process.wait()
        for machine in machines:
            machine.signal(signal.SIGSTOP)  # Or one would note that another has gone.
