"""What a rooms' machine does only in the upkeep run: an upgrade, long games and sudden ends."""
import itertools
import time
from collections.abc import Callable
from random import Random
from threading import Thread
from typing import Any

from desk import Desk
from machine import PATIENCE_S, Machine
from record import Event
from rooms import STEPS_PER_S, Room, play_out, synthetic_shape

HUNG_S = 10
ENDINGS = ("crash", "last_step", "crash", "last_step", "hang")


def upgrade(machine: Machine) -> None:
    machine.sleep_until(machine.plan.upgraded_s(machine.index))
    machine.upgrade()


def play_long_games(machine: Machine, desk: Desk) -> None:
    """The first may outlive its machine's version. Both are too large to be restored whole."""
    dice = machine.dice("veteran")
    for fate, part in (("kill_uplink", 0.4), ("plain", 0.6)):
        desk.veteran = Room(machine, desk, "synthetic", *synthetic_shape(dice, [12]))
        play_out(desk.veteran, dice, fate, part * machine.plan.size.seconds)


def patiently(attempt: Callable[[], Any]) -> Any:
    """Gives the first result that is true, or None."""
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        if result := attempt():
            return result
        time.sleep(0.5)
    return None


def look_into_failure(room: Room, origin: str, step: int) -> None:
    def find(*flags: str) -> Event | None:
        listing, _ = room.machine.tickrec("marks", "--session", room.session, *flags)
        return next((mark for mark in listing.get("marks", []) if mark["origin"] == origin), None)

    def rerun() -> Any:
        report, outcome = room.machine.tickrec("rerun", mark["id"], "--step-timeout", "1s")
        return outcome["code"] != 2 and report

    failed_s = room.machine.now() + step / STEPS_PER_S + (HUNG_S if origin == "hang" else 0)
    # Until it is held, it may yet be refused and withdrawn. One that stays listed must re-run.
    mark = patiently(lambda: find("--state", "held")) or find()
    report = mark and patiently(rerun) or {}
    room.note("failure", origin=origin, step=step, failed_s=failed_s, verdict=report.get("verdict"),
              stop=report.get("original", {}).get("stop"),
              mark=mark and {key: mark.get(key) for key in ("id", "step", "signal", "backtrace")})


def end_suddenly(machine: Machine, desk: Desk, dice: Random, fate: str) -> None:
    step = dice.randint(20, 150)
    script = ["--steps", step, "--mark", step] if fate == "last_step" else [f"--{fate}-at", step]
    room = Room(machine, desk, "synthetic", *synthetic_shape(dice), "--players", 4, *script,
                "--room", f"{fate}-{dice.randrange(1 << 30)}")
    if room.session:
        room.note("fate", fate=fate, step=step)
    if room.session and fate != "last_step":
        look_into_failure(room, fate, step)
        room.process.kill()
    room.wait()


def keep_ending_rooms(machine: Machine, desk: Desk) -> None:
    dice = machine.dice("endings")
    for fate in itertools.takewhile(lambda _: machine.under_load(), itertools.cycle(ENDINGS)):
        end_suddenly(machine, desk, dice, fate)
        time.sleep(3)


def start(machine: Machine, desk: Desk) -> list[Thread]:
    return [machine.thread(upgrade, machine), machine.thread(play_long_games, machine, desk),
            machine.thread(keep_ending_rooms, machine, desk)]
