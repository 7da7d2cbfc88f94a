"""What yard.cpp must compute, worked out on one thread and without tickrec."""
import collections
import struct
from collections.abc import Iterator
from pathlib import Path

Row = collections.namedtuple("Row", "step price tip total queue offers loaded map_bytes")
WORKERS, READER, SAVE_STEPS, MAP_STEPS = 64, 7, 40, 100
MAP_BYTES, MOST_OFFERS = 200_000, 3
WORD = 1 << 32
FLAW_MARKER = b"audit: planted flaw".ljust(24, b"\0")
# In the order of yard.cpp's Flaw, each with the finding that doctor.md has for it.
FLAWS = {"none": None, "cycles": "nondeterministic", "outside": "outside_state",
         "escape": "escaped_pointer", "race": "race", "drawing": "drawing", "crash": "crash"}
TRAPS = ("before_reading", "after_reading")  # Where in each step it looks for a named pipe.
DOCTORS_SOURCES = ("session", None, "mark")  # Of its actions.


def with_a_flaw(library: Path, flaw: str, step: int) -> bytes:
    planted = struct.pack("<QQ", list(FLAWS).index(flaw), step)
    return library.read_bytes().replace(FLAW_MARKER + bytes(16), FLAW_MARKER + planted)


def loads_its_save(step: int) -> bool:
    return step % SAVE_STEPS == SAVE_STEPS // 2


def play(diary: list[Row], saves: bool) -> Iterator[Row]:
    """The diary that the game should have written, given the prices and offers that it read."""
    values, total, queue, saved, loaded = [1] * WORKERS, 0, 0, 0, 0
    for step, row in enumerate(diary, 1):
        loaded = saved if loads_its_save(step) else loaded
        for index, value in enumerate(values):
            tip = row.tip if index == READER else 0
            values[index] = (value * 31 + value % 50 * row.price + index + tip) % WORD
            if values[index] % 13 == 0:
                queue = (queue * 33 + index) % WORD
        total = (total + sum(values)) % WORD
        saved = total if saves and step % SAVE_STEPS == 0 else saved
        yield row._replace(step=step, total=total, queue=queue, loaded=loaded,
                           map_bytes=MAP_BYTES if step >= MAP_STEPS else 0)
