"""Clusters and recordings for the benchmarks, on the harness of the end-to-end tests."""
import ctypes
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests" / "e2e" / "support"))
from harness import (BIN, BUILD, SOURCE, Cluster, Program, run,  # type: ignore  # noqa: E402
                     wait_until)
from processes import children_of  # type: ignore  # noqa: E402

__all__ = ["BIN", "BUILD", "SOURCE", "Cluster", "Program", "children_of", "run", "wait_until"]

HOUR_STEPS = 108_000
MARKS_OF_A_ROOM = 200


@dataclass
class Recorded:
    session: str
    mark: str
    step: int  # The marked one.


def enter_own_network() -> str:
    """Starts this script again in a network namespace. Connections to the result are encrypted."""
    if "IN_OWN_NETWORK" not in os.environ:
        os.environ["IN_OWN_NETWORK"] = "1"
        # Root needs no namespace of users, and in one it could not give a program another group.
        become_root = ["--user", "--map-root-user"] if os.geteuid() != 0 else []
        os.execvp("unshare", ["unshare", *become_root, "--net", *sys.argv])
    ip = "10.99.0.1"
    subprocess.run(f"PATH=$PATH:/usr/sbin; ip link set lo up && ip address add {ip}/32 dev lo",
                   shell=True, check=True)
    return ip


@contextmanager
def temporary_cluster(**options: object) -> Iterator[Cluster]:
    """It is not started yet."""
    with tempfile.TemporaryDirectory() as folder, closing(Cluster(Path(folder), **options)) as made:
        yield made


def cpu_seconds_of(pid: int) -> float:
    """User and system time, of all threads."""
    clock = ctypes.c_int()
    assert ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock)) == 0
    return time.clock_gettime(clock.value)


def cpu_seconds(programs: list[Program]) -> float:
    return sum(cpu_seconds_of(program.process.pid) for program in programs)


def ended_children_cpu_seconds() -> float:
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    return used.ru_utime + used.ru_stime


def play(cluster: Cluster, *flags: object) -> Program:
    room = cluster.room("--unpaced", *flags)
    assert room.process.wait() == 0, room.log.read_text()
    return room


def record(cluster: Cluster, step: int, *flags: str, more_steps: int = 0) -> Recorded:
    room = play(cluster, "--players=64", "--unique-percent=25", f"--steps={step + more_steps}",
                f"--mark={step}", *flags)
    with open(room.output) as lines:
        opened, answer = [json.loads(line) for line in lines
                          if '"session":' in line or '"mark":' in line][:2]
    return Recorded(opened["session"], answer["mark"], step)


def fill_with_marks(cluster: Cluster, wanted: int) -> int:
    """Returns how many there are. Those of "room-7" have "note-7." in their notes."""
    def add_room(number: int) -> None:
        play(cluster, f"--room=room-{number}", f"--steps={MARKS_OF_A_ROOM + 1}",
             f"--note=enemies stopped taking damage note-{number}.",
             *[f"--mark={step + 1}" for step in range(MARKS_OF_A_ROOM)])

    while (total := int(cluster.json("marks", "--limit", 1)["total"])) < wanted:
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(add_room, range(total // MARKS_OF_A_ROOM, -(-wanted // MARKS_OF_A_ROOM))))
    return total
