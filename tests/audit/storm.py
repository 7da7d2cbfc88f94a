"""An overload, and the same few commands timed before and after it."""
import itertools
import time

from desk import Desk
from heavy_rooms import note_presses
from machine import Machine
from rooms import STEPS_PER_S, Room

ROOMS, CALLERS, RELEASERS = 3, 16, 4  # On each rooms' machine.
LEAD_STEPS = 10
COSTLY = (["marks", "--limit", 0], ["status", "--all"], ["sessions"])


def press_at_every_step(machine: Machine, desk: Desk, seed: int) -> None:
    steps = list(range(1, int(machine.plan.fault("storm").for_s - 2) * STEPS_PER_S))
    room = Room(machine, desk, "synthetic", "--world-mb", 0.25, "--dirty-kb-per-step", 1,
                "--players", 2, "--seed", seed, "--map", seed % 40, "--lead-steps", LEAD_STEPS,
                "--mark", *steps)
    if room.session:
        room.note("fate", fate="storm")
        note_presses(room, steps, LEAD_STEPS)
    room.wait()


def call_without_rest(machine: Machine, until_s: float) -> None:
    for command in itertools.takewhile(lambda _: machine.now() < until_s, itertools.cycle(COSTLY)):
        machine.note("timed", command="storm", **machine.tickrec(*command)[1])


def blow(machine: Machine, desk: Desk) -> None:
    """The storm's marks have a desk of their own, which rests while commands are timed."""
    storm, dice, own = machine.plan.fault("storm"), machine.dice("storm"), Desk(machine)
    own.sessions, own.released = desk.sessions, desk.released
    own.to_release_again = desk.to_release_again
    machine.sleep_until(storm.at_s)
    rooms = [machine.thread(press_at_every_step, machine, own, dice.randrange(1 << 30))
             for _ in range(ROOMS)]
    for _ in range(CALLERS):
        machine.thread(call_without_rest, machine, storm.at_s + storm.for_s)
    for room in rooms:
        room.join()

    def release(marks: list) -> None:
        timed_s, until_s = machine.plan.timed_spans_s()[1]
        for mark in marks:
            if timed_s - 1 < machine.now() < until_s:
                machine.sleep_until(until_s)
            if mark["release_s"] is not None and machine.under_load():
                own.release_if_intact(mark)
    marks = list(own.held.values())
    for thread in [machine.thread(release, marks[at::RELEASERS]) for at in range(RELEASERS)]:
        thread.join()
    desk.held.update(own.held)


def time_commands(machine: Machine, mark_id: str) -> None:
    """The control needs no cluster, so it shows how busy the computer is."""
    file = machine.scratch / "control.tickrec"
    commands = {"rerun": ["rerun", mark_id], "show": ["show", mark_id],
                "marks": ["marks", "--limit", 30], "control": ["rerun", file]}
    machine.sleep_until(machine.plan.timed_spans_s()[0][0] - 2)
    machine.tickrec("export", mark_id, "--window-only", "-o", file)
    for name in itertools.cycle(commands):
        if machine.now() > machine.plan.timed_spans_s()[1][1]:
            return
        machine.note("timed", command=name, **machine.tickrec(*commands[name])[1])
        time.sleep(0.04)
