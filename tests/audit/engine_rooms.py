"""What a rooms' machine does only in the engines run: rooms of yard.cpp, gdb and the doctor."""
import contextlib
import itertools
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from random import Random
from threading import Event as Flag
from threading import Thread, Timer

import released
import yard
from desk import FLEETING_BIT, HIDDEN_BIT, NOTHING, THINK_S, Desk
from machine import PATIENCE_S, Machine
from record import Event
from rooms import FATES, STEPS_PER_S, Room, play_out

ROOMS = 2  # On each machine.
BY_FILTER = 0.1  # Of the releases.
MARKET_S = 0.1
DOCTORS_STEPS = 120
TRAPPED_LIFE_S = 5  # Long enough for presses, whose aftermaths then end in the fatal step.
DEBUGGED_STEPS = 3
PRINT_EACH_STEP = r'dprintf yard::World::misbehave,"total %lu %u\n",this->steps,this->total'
FIELDS = ("price", "tip", "total", "queue", "offers", "loaded")


def verdict_of(report: Event) -> Event:
    return {"verdict": report.get("verdict"), "reason": report.get("reason"),
            "first_difference": (report.get("first_difference") or {}).get("step")}


class YardDesk(Desk):
    """Leaves the yard's patches to `keep_questioning`, since one may rightly be inconclusive, and
    its tickets to the web page."""
    statuses = itertools.count()

    def rerun_patched(self, mark: Event) -> None:
        if mark["game"] != "yard":
            super().rerun_patched(mark)

    def edit(self, mark: Event) -> None:
        if mark["game"] != "yard":
            super().edit(mark)

    def release(self, mark_id: str) -> None:
        """Some by a filter that only this mark matches. Another's status may start like its own."""
        if self.dice.random() > BY_FILTER:
            return super().release(mark_id)
        status = f"done-{self.machine.index}-{self.machine.boots}-{next(self.statuses)}"
        if bystanders := [other for other in list(self.held) if other != mark_id]:
            self.machine.tickrec("edit", bystanders[-1], "--status", f"{status}-not")
        self.machine.tickrec("edit", mark_id, "--status", status)
        self.note("releasing", mark=mark_id)
        self.held.pop(mark_id, None)
        answer, outcome = self.machine.tickrec("release", "--status", status, "--yes")
        released = answer.get("released", [])
        self.note("release_by_filter", mark=mark_id, released=released, **outcome)
        if outcome["code"] or mark_id not in released:
            return super().release(mark_id)
        self.note("release", mark=mark_id, **outcome)
        self.released.append(mark_id)


def newest_marks(desk: Desk) -> list[Event]:
    return [mark for mark in list(desk.held.values())
            if mark["game"] == "yard" and mark["first_step"] < mark["last_step"]][-10:]


def question(machine: Machine, desk: Desk, dice: Random, mark: Event) -> None:
    first, last = mark["first_step"], mark["last_step"]
    step, field = dice.randint(first + 1, last), dice.choice(FIELDS)
    about = {"by": "command", "mark": mark["mark"], "session": mark["session"]}
    change = dice.choice((NOTHING, HIDDEN_BIT, FLEETING_BIT))
    patch = desk.plant("yard", change, step, machine.scratch / "yard.so")
    report, outcome = machine.tickrec("rerun", mark["mark"], "--from", first, "--to", last,
                                      "--build", patch)
    machine.note("comparison", steps=[first, last], got=verdict_of(report), **about, **outcome,
                 changed_step=None if change == NOTHING else step)
    answer, outcome = machine.tickrec("inspect", mark["mark"], field, "--step", step)
    machine.note("sight", field=field, steps=[step], **about, **outcome,
                 seen=[[answer["step"], answer["value"]]] if outcome["code"] == 0 else None)


def keep_questioning(machine: Machine, desk: Desk) -> None:
    dice = machine.dice("questions")
    while machine.under_load():
        if marks := newest_marks(desk):
            question(machine, desk, dice, dice.choice(marks))
        time.sleep(THINK_S)


def debug(machine: Machine, mark: Event, steps: list[int]) -> None:
    """After the last step the game waits for Ctrl-C. gdb then finds no more input, and quits."""
    began, output = round(machine.now(), 3), ""
    process = machine.spawn("operator", "tickrec", "debug", mark["mark"], "--step", steps[0],
                            "--to", steps[-1], "--ex", PRINT_EACH_STEP, "--ex", "continue",
                            "--attach", "--json", stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                            process_group=0)
    watchdog = Timer(PATIENCE_S, os.killpg, [process.pid, signal.SIGKILL])
    watchdog.start()
    for line in process.stdout:
        output += line
        if "Ctrl-C" in line:
            os.kill(int(re.search(r'"pid": ?(\d+)', output)[1]), signal.SIGINT)
    watchdog.cancel()
    seen = [list(map(int, pair)) for pair in re.findall(r"total (\d+) (\d+)", output)]
    machine.note("debugged", mark=mark["mark"], session=mark["session"], began=began, steps=steps,
                 seen=seen, code=process.wait(), output="" if len(seen) == len(steps) else
                 output[-400:])


def keep_debugging(machine: Machine, desk: Desk) -> None:
    dice = machine.dice("debugger")
    while machine.under_load():
        time.sleep(1)
        if marks := [mark for mark in newest_marks(desk) if mark["origin"] == "press"]:
            mark = dice.choice(marks)
            steps = list(range(mark["first_step"] + 1, mark["last_step"] + 1))
            debug(machine, mark, steps[dice.randrange(len(steps)):][:DEBUGGED_STEPS])


def keep_a_market(folder: Path, is_over: Flag) -> None:
    """Changes the files that a room reads, so that no later reader can find what it did."""
    for price in itertools.count(2):
        if is_over.wait(MARKET_S):
            return
        (folder / "next").write_text(str(price))
        (folder / "next").replace(folder / "price")
        offer = folder / "offers" / str(price % yard.MOST_OFFERS)
        offer.unlink() if offer.exists() else offer.touch()


def copy_the_diary(room: Room, path: Path, is_over: Flag) -> None:
    """As it goes, since this machine may lose power. A killed room can leave half a line."""
    copied, is_last = 0, False
    while not is_last:
        is_last = is_over.wait(1)
        lines = path.read_text().split("\n")[copied:-1]
        copied += len(lines)
        room.note("diary", rows=[list(map(int, line.split())) for line in lines])


def hold_inside_a_step(room: Room, pipe: Path, stack: contextlib.ExitStack) -> None:
    """The pipe opens once the game has opened it too, and the game then waits to read."""
    os.mkfifo(pipe)
    while room.process.poll() is None:
        with contextlib.suppress(OSError):
            stack.callback(os.close, os.open(pipe, os.O_WRONLY | os.O_NONBLOCK))
            room.note("trapped", where=pipe.name)
            return
        time.sleep(0.01)


def play_the_yard(machine: Machine, desk: Desk, dice: Random, fate: str,
                  trap: str | None = None) -> None:
    folder, is_over = Path(tempfile.mkdtemp(dir=machine.scratch)), Flag()
    (folder / "offers").mkdir()
    (folder / "diary").touch()
    (folder / "price").write_text("1")
    (folder / "map").write_bytes(dice.randbytes(yard.MAP_BYTES))
    life_s = (TRAPPED_LIFE_S if trap else machine.plan.size.life_s) * dice.uniform(0.5, 1.5)
    seed, threads = dice.randrange(1 << 30), dice.choice((1, 2, 4))
    flags = ["--seed", seed, "--room", f"{fate}-{seed}"]
    if fate == "lose_log":
        flags += ["--lose-log-at", int(life_s * STEPS_PER_S * dice.uniform(0.2, 0.6))]
    room = Room(machine, desk, "yard", *flags, folder=folder,
                variables={"TICKREC_JOB_THREADS": str(threads)})
    room.note("yard", saves=seed % 2 == 1, threads=threads)
    helpers = [machine.thread(keep_a_market, folder, is_over),
               machine.thread(copy_the_diary, room, folder / "diary", is_over)]
    with contextlib.ExitStack() as stack:
        play_out(room, dice, fate, life_s,
                 lambda: hold_inside_a_step(room, folder / trap, stack) if trap else None)
    is_over.set()
    for helper in helpers:
        helper.join()
    shutil.rmtree(folder)


def keep_playing_the_yard(machine: Machine, desk: Desk, slot: int) -> None:
    dice = machine.dice(f"yard {slot}")
    for fate in itertools.islice(itertools.cycle(FATES), ROOMS * machine.index + slot, None):
        if not machine.under_load():
            return
        play_the_yard(machine, desk, dice, fate)


def keep_killing_inside_a_step(machine: Machine, desk: Desk) -> None:
    dice = machine.dice("traps")
    for trap in itertools.takewhile(lambda _: machine.under_load(), itertools.cycle(yard.TRAPS)):
        play_the_yard(machine, desk, dice, "kill_room", trap)


def keep_asking_the_doctor(machine: Machine, desk: Desk, like: str | None) -> None:
    """`like` is "mark" or "session". With None, the doctor makes up the actions."""
    dice, folder = machine.dice("doctor"), Path(tempfile.mkdtemp(dir=machine.scratch))
    flaws, library = itertools.cycle(yard.FLAWS), folder / "patient.so"
    while machine.under_load():
        time.sleep(0.5)
        marks = [mark for mark in newest_marks(desk) if mark["step"] > DOCTORS_STEPS]
        if like and not marks:
            continue
        flaw = next(flaws)
        step = 0 if flaw == "none" else dice.randrange(1, DOCTORS_STEPS // 2)
        library.write_bytes(yard.with_a_flaw(machine.programs / "games/yard/yard.so", flaw, step))
        source = ["--like", marks[-1][like]] if like else ["--seed", dice.randrange(1 << 30)]
        report, outcome = machine.tickrec("doctor", library, "--steps", DOCTORS_STEPS, *source,
                                          cwd=folder)
        findings = report.get("findings", [])
        machine.note("diagnosis", flaw=flaw, like=like, verdict=report.get("verdict"), **outcome,
                     kinds=[finding["kind"] for finding in findings],
                     what=[finding["what"] for finding in findings])


def start(machine: Machine, desk: Desk) -> list[Thread]:
    place = machine.plan.room_machines.index(machine.index)
    threads = [machine.thread(keep_playing_the_yard, machine, desk, slot) for slot in range(ROOMS)]
    threads.append(machine.thread(keep_questioning, machine, desk))
    if place < len(yard.DOCTORS_SOURCES):
        threads.append(machine.thread(keep_asking_the_doctor, machine, desk,
                                      yard.DOCTORS_SOURCES[place]))
    if place == 0:
        threads.append(machine.thread(keep_debugging, machine, desk))
    if place == 1:  # No fault strikes it.
        threads.append(machine.thread(keep_killing_inside_a_step, machine, desk))
        threads.append(machine.thread(released.upgrade_a_studio, machine))
    return threads
