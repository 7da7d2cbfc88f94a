"""Rooms of 40 MB or more. Each that writes much is played unrecorded too."""
import itertools
import signal
import subprocess
import time

from desk import Desk
from machine import PATIENCE_S, Machine
from rooms import STEPS_PER_S, Room, cost_us, events_of, signal_uplink

STEPS = 240
WRITES = (("clustered", 16), ("scattered", 96), ("sweep", 1000))  # 96 kB are 1,500 records.
PARTLY_TRACKED_KB = 19.2  # 300 records, so that only the first part of the world is tracked.
LEAD_STEPS = 60
EARLY_KILL_S = 0.2
# A real game, and the first two groups of playtest.toml. Each writes about 1,000 pages a step.
PLAYTESTS = (("brawl", "--world-mb 40 --players 64"),
             ("synthetic", "--world-mb 42 --players 64 --unique-percent 40 --step-cpu-ms 4 "
                           "--dirty-pattern scattered --dirty-kb-per-step 70"),
             ("synthetic", "--world-mb 100 --players 48 --unique-percent 30 --step-cpu-ms 3 "
                           "--dirty-pattern sweep --dirty-kb-per-step 500"))
PLAYTEST_STEPS, PLAYTEST_LEAD_STEPS = 450, 300


def unrecorded_costs_us(machine: Machine, flags: list[object],
                        game: str = "synthetic") -> list[int]:
    library = machine.programs / "games" / game / f"{game}.so"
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


def note_presses(room: Room, steps: list[int], lead_steps: int = LEAD_STEPS) -> None:
    """Of a room that presses F8 itself after these steps. It ends once they are answered."""
    deadline = time.monotonic() + PATIENCE_S

    def is_running() -> bool:
        return room.process.poll() is None and time.monotonic() < deadline
    for press, step in enumerate(steps, 1):
        while room.last_step < step and is_running():
            time.sleep(0.01)
        room.note("press", press=press, lead_steps=lead_steps)
        room.note("pressed", press=press, step=step)
    while (len(room.answers) < len(steps) or room.last_step < steps[-1]) and is_running():
        time.sleep(0.05)
    room.note("answers_awaited")
    room.process.terminate()


def keep_marking(machine: Machine, desk: Desk) -> None:
    """Each room's first press comes while its first base is still being made."""
    dice = machine.dice("marked heavy")
    while machine.under_load():
        flags = ["--world-mb", 40, "--players", 64, "--dirty-pattern", "scattered",
                 "--dirty-kb-per-step", PARTLY_TRACKED_KB, "--unique-percent", 2,
                 "--seed", dice.randrange(1 << 30)]
        steps = [dice.choice((1, 2, 3, dice.randrange(4, STEPS_PER_S))),
                 *sorted(dice.sample(range(STEPS_PER_S, STEPS), 3)), STEPS]
        room = Room(machine, desk, "synthetic", *flags, "--lead-steps", LEAD_STEPS,
                    "--mark", *steps)
        if room.session:
            room.note("fate", fate="marked_heavy")
            note_presses(room, steps)
        room.wait()
        if room.session:
            desk.rerun_steps(room)
            room.note("heavy", pattern="scattered", recorded_us=room.costs_us,
                      unrecorded_us=unrecorded_costs_us(machine, [*flags, "--steps", STEPS]))


def keep_killing_new_uplinks(machine: Machine, desk: Desk) -> None:
    """About when they pack their first base. Every press asks for the room's first step."""
    dice = machine.dice("early kills")
    while machine.under_load():
        steps = [dice.randrange(1, STEPS_PER_S), dice.randrange(STEPS_PER_S, LEAD_STEPS)]
        room = Room(machine, desk, "synthetic", "--world-mb", 40, "--unique-percent", 2,
                    "--players", 8, "--seed", dice.randrange(1 << 30),
                    "--lead-steps", LEAD_STEPS, "--mark", *steps)
        if room.session:
            room.note("fate", fate="kill_new_uplink")
            presses = machine.thread(note_presses, room, steps)
            time.sleep(EARLY_KILL_S * dice.random() ** 2)
            if signal_uplink(room.process, signal.SIGKILL):
                room.note("new_uplink_killed", step=room.last_step)
            presses.join()
        room.wait()
        time.sleep(3)


def keep_playtesting(machine: Machine, desk: Desk) -> None:
    """One kind of room to a machine, so that the load is alike before and after the storm."""
    dice = machine.dice("playtests")
    game, shape = PLAYTESTS[machine.index % len(PLAYTESTS)]
    while machine.under_load():
        flags = [*shape.split(), "--seed", dice.randrange(1 << 30)]
        steps = [*sorted(dice.sample(range(1, PLAYTEST_STEPS), 2)), PLAYTEST_STEPS]
        room = Room(machine, desk, game, *flags, "--lead-steps", PLAYTEST_LEAD_STEPS,
                    "--mark", *steps, is_light=False)
        if room.session:
            room.note("fate", fate="playtest")
            presses = machine.thread(note_presses, room, steps, PLAYTEST_LEAD_STEPS)
            # Side by side, since a real game's own time follows the load on its machine.
            twin_us = unrecorded_costs_us(machine, [*flags, "--steps", PLAYTEST_STEPS], game)
            presses.join()
        room.wait()
        if room.session:
            room.note("playtest", game=game, shape=shape,
                      added_us=[own - twin for own, twin in zip(room.costs_us, twin_us)])
        rest_s = PLAYTEST_STEPS / STEPS_PER_S  # Or their marks would fill the shares.
        machine.sleep_until(min(machine.now() + rest_s, machine.plan.size.seconds))


def keep_rerunning_slow_windows(machine: Machine, desk: Desk) -> None:
    """They take long enough to be split over workers."""
    room = Room(machine, desk, "synthetic", "--world-mb", 1, "--players", 2, "--step-cpu-ms", 2,
                "--steps", 610, "--mark", "450,600", keeps_marks=True, is_light=False)
    room.wait()
    marks = [answer for answer in room.answers.values() if "mark" in answer]
    while marks and machine.under_load():
        for mark in marks:
            desk.rerun_mark(mark)
