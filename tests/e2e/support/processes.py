"""Finds processes in /proc, from which any may vanish while it is read."""
import contextlib
import os
import signal
from pathlib import Path


def children_of(pid):
    found = []
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                found += map(int, Path(f"/proc/{pid}/task/{thread}/children").read_text().split())
    return found


def processes_with(variable, value):
    """{pid: command line} of those that were started with that in their environment."""
    found = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            environment = Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")
            if f"{variable}={value}".encode() in environment:
                found[int(pid)] = Path(f"/proc/{pid}/cmdline").read_text(errors="replace")
    return found


def kill_each(pids):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
