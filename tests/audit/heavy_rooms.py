"""Rooms of 40 MB that write much, each followed by the same room unrecorded."""
import itertools
import subprocess

from desk import Desk
from machine import Machine
from rooms import Room, cost_us, events_of

STEPS = 240
WRITES = (("clustered", 16), ("scattered", 96), ("sweep", 1000))  # 96 kB are 1,500 records.


def unrecorded_costs_us(machine: Machine, flags: list[object]) -> list[int]:
    library = machine.programs / "games/synthetic/synthetic.so"
    room = machine.spawn("room", "synthetic-room-hooks", "--game", library, "--unrecorded", *flags,
                         stdout=subprocess.PIPE)
    costs_us = [cost_us(event) for kind, event in events_of(room)
                if kind == "step" and event["step"]]
    room.wait()
    return costs_us


def keep_running(machine: Machine, desk: Desk) -> None:
    dice = machine.dice("heavy")
    for pattern, kb in itertools.takewhile(lambda _: machine.under_load(), itertools.cycle(WRITES)):
        flags = ["--world-mb", 40, "--players", 64, "--steps", STEPS, "--dirty-pattern", pattern,
                 "--dirty-kb-per-step", kb, "--seed", dice.randrange(1 << 30)]
        room = Room(machine, desk, "synthetic", *flags)
        room.wait()
        if room.session:
            desk.rerun_steps(room)
            room.note("heavy", pattern=pattern, recorded_us=room.costs_us,
                      unrecorded_us=unrecorded_costs_us(machine, flags))
