"""Rooms, patches and timed, checked answers, for the benchmarks of commands that re-run a game."""
import json
import os
import signal
import struct
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from threading import Timer
from typing import Any

from rig import BIN, BUILD, SOURCE, Cluster, Program, play

GAMES = BUILD / "games"
CORES = sorted(os.sched_getaffinity(0), reverse=True)
STEPS_PER_S = 30
WORK = ["--step-cpu-ms=2", "--operations-per-ms=550000"]
REFERENCE = ["--world-mb=40", "--dirty-kb-per-step=16", *WORK]
SHIELD_CHECK = SOURCE / "games/ashfall/checks/hits_hurt.lua"
SHIELD_FIX = GAMES / "ashfall/ashfall_shield_fix.so"


@dataclass
class Timed:
    seconds: float
    cpu_seconds: float
    answer: Any
    log: Path


def game_flag(game: str) -> str:
    return f"--game={GAMES / game / game}.so"


def unrecorded_seconds(cluster: Cluster, last: int, *flags: str) -> list[float]:
    """The game's own processor time for each step."""
    steps = play(cluster, "--unrecorded", "--players=64", f"--steps={last}", *flags).events("step")
    return [(step.get("cpu_us", 0) + step.get("work_us", 0)) / 1e6 for step in steps]


def write_patch(path: Path, game: str, step: int, differs: bool, kind: str = "planted") -> Path:
    """A new build of `game`. If it `differs`, it flips a bit in that step."""
    library = bytearray((GAMES / game / f"{game}_{kind}.so").read_bytes())
    struct.pack_into("<QQ", library, library.index(b"tickrec: planted patch") + 24, differs, step)
    path.write_bytes(library)
    return path


def record_shield_bug(cluster: Cluster, storm_step: int, lead_s: int, *flags: str,
                      port: int = 7777) -> tuple[Program, Any]:
    """Ashfall's room, and its answer to a bot that marked the bug which the first storm brings.

    The bots may miss the bug, so it can take a few rooms.
    """
    storm_s = storm_step // STEPS_PER_S
    for _ in range(8):
        room = cluster.spawn("ashfall-server", f"--port={port}", "--fast", *flags,
                             f"--first-storm-s={storm_s}", f"--seconds={storm_s + 60}")
        bots = cluster.spawn("ashfall-bots", f"--port={port}", "--json", "--stay-s=0",
                             "--players=64", "--complain=combat", f"--lead-s={lead_s}")
        assert room.process.wait() == 0, room.log.read_text()
        bots.stop()
        for event in bots.events():
            if "mark" in event and event["first_step"] < storm_step < event["step"]:
                return room, event
    raise RuntimeError("no bot marked the shield bug")


def time_answer(cluster: Cluster, cores: Sequence[int], words: Sequence[object],
                expected: Mapping[str, object], program: Path = BIN / "tickrec",
                cut_off_s: float = 600) -> Timed:
    """Times a command from start to exit. `expected` holds paths in its answer, and their values.

    Raises TimeoutError if it was cut off. Several threads may call this at once.
    """
    began = time.monotonic()
    command = cluster.spawn("/usr/bin/taskset", "-c", ",".join(map(str, cores)), program, *words,
                            "--json", TICKREC_CONFIG=str(cluster.config))

    def cut_off() -> None:
        with suppress(ProcessLookupError):
            os.killpg(command.process.pid, signal.SIGKILL)

    timer = Timer(cut_off_s, cut_off)
    timer.start()
    _, status, used = os.wait4(command.process.pid, 0)
    seconds = time.monotonic() - began
    timer.cancel()
    command.process.returncode = os.waitstatus_to_exitcode(status)
    if seconds >= cut_off_s:
        raise TimeoutError(f"{words} was cut off")
    output = command.output.read_text()
    answer = json.loads(output)
    for path, value in expected.items():
        found = answer
        for key in path.split("."):
            found = (found or {}).get(key)
        assert found == value, f"{words} gave {output[:2000]}"
    return Timed(seconds, used.ru_utime + used.ru_stime, answer, command.log)
