"""The record: one file of JSON lines for each machine, which outlives its restarts."""
import json
import threading
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

Event = dict[str, Any]
DIGITS = 8  # Of each step's hash, to keep 10,000 re-runs small.
UNHASHED = "-" * DIGITS


def short_id(mark_id: str) -> str:
    return mark_id[:10]


def pack_hashes(hashes: Iterable[str | None]) -> str:
    return "".join(value[-DIGITS:] if value else UNHASHED for value in hashes)


def unpack_hashes(text: str) -> list[str]:
    return [text[at:at + DIGITS] for at in range(0, len(text), DIGITS)]


def read_file(path: Path) -> list[Event]:
    """A line that a power loss cut short is left out."""
    lines = path.read_text().split("\n") if path.exists() else []
    events = []
    for line in filter(None, lines):
        try:
            events.append(json.loads(line))
        except ValueError:
            continue
    return events


def read_folders(folders: Iterable[Path]) -> list[Event]:
    paths = [path for folder in folders for path in Path(folder).rglob("record-*.jsonl")]
    return sorted((event for path in paths for event in read_file(path)), key=lambda e: e["t"])


class Record:
    """Each event has its `kind`, its `machine` and `t`, the seconds since the start."""

    def __init__(self, folder: Path, machine: int, clock: Callable[[], float]) -> None:
        path = folder / f"record-{machine}.jsonl"
        self.earlier = read_file(path)
        self.machine, self.clock, self.lock = machine, clock, threading.Lock()
        self.file = open(path, "ab", buffering=0)
        self.file.write(b"\n")

    def note(self, kind: str, **fields: object) -> Event:
        event = {**fields, "kind": kind, "machine": self.machine, "t": round(self.clock(), 3)}
        with self.lock:
            self.file.write(json.dumps(event, separators=(",", ":")).encode() + b"\n")
        return event
