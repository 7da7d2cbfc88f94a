"""What a rooms' machine does only in the outage run."""
import contextlib
import os
import signal
import time
from threading import Thread

import storm
from desk import Desk
from doubts import Doubts
from footprint import footprint
from heavy_rooms import LEAD_STEPS, keep_playtesting, note_presses
from machine import Machine
from rooms import STEPS_PER_S, Room, uplinks_of
from upkeep_rooms import look_into_failure, patiently

PIONEER_STEPS = list(range(70, 171, 10))
BEFORE_THE_CUT_S, INTO_THE_CUT_S = 7, 2  # Of a room that crashes while it is cut off.
GRACE_S = 2  # The manual gives an uplink 0.25 s to write what is unsent.


def save_pioneers(machine: Machine, desk: Desk) -> list[str]:
    """Marks that are kept to the end, from the time when only three machines have recorders."""
    machine.sleep_until(machine.plan.fault("crash").at_s + 1)
    room = Room(machine, desk, "synthetic", "--players", 4, "--seed", machine.index,
                "--lead-steps", LEAD_STEPS, "--mark", *PIONEER_STEPS, keeps_marks=True)
    room.note("fate", fate="pioneer")
    note_presses(room, PIONEER_STEPS)
    room.wait()
    return [answer["mark"] for answer in room.answers.values() if "mark" in answer]


def probe(machine: Machine, desk: Desk) -> None:
    """Asks for nothing that needs a gateway, so it never waits for one as the desk does."""
    dice, pioneers = machine.dice("probe"), save_pioneers(machine, desk)
    machine.thread(storm.time_commands, machine, pioneers[0])
    while machine.under_load():
        light = {room.session for room in list(desk.rooms)}
        held = [mark["mark"] for mark in list(desk.held.values()) if mark["session"] in light]
        for mark_id in [dice.choice(pioneers), *held[-1:], *dice.sample(held, min(1, len(held)))]:
            desk.rerun_mark({"mark": mark_id}, "probe")
            time.sleep(0.1)


def watch_uplinks(machine: Machine, desk: Desk) -> None:
    while machine.under_load():
        time.sleep(2)
        for room in [room for room in list(desk.rooms) if room.process.poll() is None]:
            for taken in filter(None, map(footprint, uplinks_of(room.process))):
                room.note("footprint", role="uplink", **taken)


def crash_while_cut_off(machine: Machine, desk: Desk, number: int) -> None:
    """With a press pending. The uplink then gets the signal `number`, so only its disk is left."""
    cut = machine.plan.fault("partition")
    machine.sleep_until(cut.at_s - BEFORE_THE_CUT_S)
    step = (BEFORE_THE_CUT_S + INTO_THE_CUT_S) * STEPS_PER_S
    pressed = step - 10
    room = Room(machine, desk, "synthetic", "--players", 4, "--seed", number, "--crash-at", step,
                "--room", f"stranded-{number}", "--lead-steps", LEAD_STEPS, "--mark", pressed)
    room.note("fate", fate="crash", step=step)
    time.sleep(BEFORE_THE_CUT_S)
    uplinks = uplinks_of(room.process)
    room.process.wait()
    time.sleep(GRACE_S)
    for pid in uplinks:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
    machine.sleep_until(cut.at_s + cut.for_s - 1)
    is_gone = bool(uplinks) and not any(map(footprint, uplinks))
    room.wait()

    def held_marks() -> list | None:
        listing, _ = machine.tickrec("marks", "--session", room.session, "--state", "held")
        return listing["marks"] if len(listing.get("marks", [])) >= 2 else None
    marks = patiently(held_marks) or []
    for mark in marks:
        desk.take("synthetic", mark["origin"], {**mark, "mark": mark["id"]}, keep=True)
    room.note("stranded", signal=number, uplink_was_gone=is_gone, answered=len(room.answers),
              pressed=pressed, crashed=step,
              marks={mark["origin"]: [mark["first_step"], mark["step"]] for mark in marks})
    look_into_failure(room, "crash", step)


def start(machine: Machine, desk: Desk) -> list[Thread]:
    threads = [machine.thread(work, machine, desk)
               for work in (probe, storm.blow, watch_uplinks)]
    if machine.index in machine.plan.fault("partition").machines:
        return threads + [machine.thread(crash_while_cut_off, machine, desk, number)
                          for number in (signal.SIGTERM, signal.SIGKILL)] + [
            machine.thread(Doubts(machine, desk, machine.dice("doubts")).work)]
    return threads + [machine.thread(keep_playtesting, machine, desk)]
