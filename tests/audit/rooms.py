"""Rooms and their testers. Each room meets one fate, and all that it and its bots say is noted."""
import contextlib
import itertools
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from random import Random
from threading import Thread

from desk import Desk
from machine import PATIENCE_S, Machine
from plan import NO_ROOM, TICK_LIMIT_US, Fault
from record import Event, pack_hashes

FATES = ("lose_log", "kill_uplink", "kill_room", "flood", "pause_uplink", "plain", "kill_both")
ASHFALL_FATES = ("kill_uplink", "plain", "pause_uplink", "kill_room")
STEPS_PER_S = 30


def events_of(process: subprocess.Popen[str]) -> Iterator[tuple[str, Event]]:
    """A process that is killed can leave half a line."""
    for line in process.stdout:
        if line.endswith("\n"):
            event = json.loads(line)
            yield event.pop("event"), event


def cost_us(step: Event) -> int:
    return step["cpu_us"] + step["blocked_us"]


def children_of(parent: int) -> list[int]:
    with contextlib.suppress(OSError):
        lists = Path(f"/proc/{parent}/task").glob("*/children")
        return [int(pid) for path in lists for pid in path.read_text().split()]
    return []


def uplinks_of(room: subprocess.Popen[str]) -> list[int]:
    return children_of(room.pid)


def signal_uplink(room: subprocess.Popen[str], number: int) -> list[int]:
    """Gives the pids that it reached."""
    with contextlib.suppress(OSError):
        pids = uplinks_of(room)
        for pid in pids:
            os.kill(pid, number)
        return pids
    return []


def kill_with_its_uplink(room: subprocess.Popen[str]) -> None:
    room.send_signal(signal.SIGSTOP)  # Or it would start another.
    signal_uplink(room, signal.SIGKILL)
    room.kill()
    room.wait()


def upgrade_in_place(link: Path) -> None:
    """To a version that cannot serve the rooms that are running."""
    link.with_name("new").symlink_to("/bin/false")
    link.with_name("new").replace(link)


class Room:
    """A running game server. `session` is None if it did not start."""

    def __init__(self, machine: Machine, desk: Desk, game: str, *flags: object,
                 keeps_marks: bool = False, is_light: bool = True, folder: Path | None = None,
                 variables: dict[str, str] | None = None) -> None:
        self.machine, self.desk, self.game, self.keeps_marks = machine, desk, game, keeps_marks
        self.answers, self.lost_steps, self.steps, self.last_step = {}, [], [], 0
        self.costs_us, self.is_light = [], is_light and game == "synthetic"
        program = "ashfall-server" if game == "ashfall" else "synthetic-room-hooks"
        # A studio's game servers are rebuilt long after the package is upgraded.
        self.is_todays = machine.is_upgraded() and next(desk.rebuilt)
        self.programs = machine.todays if self.is_todays else machine.released
        library = self.programs / "games" / game / f"{game}.so"
        uplink = Path(tempfile.mkdtemp(dir=machine.scratch)) / "tickrec"
        uplink.symlink_to(self.programs / "bin/tickrec")
        variables = {"TICKREC_PROGRAM": str(uplink), **(variables or {})}
        self.process = machine.spawn("room", program, "--json", "--port", 0, "--game", library,
                                     *flags, programs=self.programs, stdout=subprocess.PIPE,
                                     variables=variables, cwd=folder)
        started = json.loads(self.process.stdout.readline() or "{}")
        if machine.plan.is_upkeep and self.is_todays:
            upgrade_in_place(uplink)
        self.session, self.port = started.get("session"), started.get("port")
        self.note("room", game=game, flags=" ".join(map(str, flags)), todays=self.is_todays)
        desk.sessions.add(self.session)
        self.reader = machine.thread(self.read)

    def note(self, kind: str, **fields: object) -> Event:
        return self.machine.note(kind, session=self.session, **fields)

    def read(self) -> None:
        for kind, event in events_of(self.process):
            if kind == "step":
                self.steps.append(event)
                self.last_step = event["step"]
            if kind != "step" or len(self.steps) == STEPS_PER_S:
                self.note_steps()
            if kind == "lost_log":
                self.lost_steps.append(self.note(kind, step=event["step"])["step"])
            if kind == "answer":
                self.note_answer(event)
        self.note_steps()

    def note_steps(self) -> None:
        steps, self.steps = self.steps, []
        if steps:
            played = [step for step in steps if self.is_todays and step["step"]]
            # A light game does next to nothing, so all of a step is charged to recording.
            timed = played if self.is_light else []
            slow = [step for step in timed if cost_us(step) > TICK_LIMIT_US]
            self.costs_us += map(cost_us, played if self.game != "ashfall" else [])
            self.note("steps", first_step=steps[0]["step"], timed=len(timed), slow=slow,
                      hashes=pack_hashes(step.get("hash") for step in steps),
                      over_2ms=[cost_us(step) for step in slow])

    def note_answer(self, event: Event) -> None:
        is_repeat = event["press"] in self.answers
        answer = self.note("answer", **event)
        if "mark" in answer and not is_repeat:
            self.desk.take(self.game, "press", answer, keep=self.keeps_marks)
        self.answers[event["press"]] = answer

    def wait(self) -> None:
        code = end(self.process)
        self.reader.join()
        self.note("room_ended", code=code)


def end(process: subprocess.Popen[str]) -> int | None:
    """Waits for a process to end. Gives its exit code, or None if it had to be killed."""
    try:
        return process.wait(PATIENCE_S)
    except subprocess.TimeoutExpired:
        process.kill()
        return None


class Testers:
    """The bots of one room, on a poor network, so that presses are sent again."""

    def __init__(self, room: Room, dice: Random, screenshot_kb: int) -> None:
        self.room, self.dice, self.presses = room, dice, 0
        own = ["--commands", "--complain", "none", "--stay-s", 0] if room.game == "ashfall" else []
        bots = "ashfall-bots" if room.game == "ashfall" else "synthetic-bots"
        self.process = room.machine.spawn(
            "room", bots, "--json", "--port", room.port, "--players", 8, *own,
            "--seed", dice.randrange(1 << 30), "--latency-ms", 20, "--loss-percent", 5,
            "--clock-skew-s", 9000, "--screenshot-clients", 2, "--screenshot-kb", screenshot_kb,
            programs=room.programs, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.reader = room.machine.thread(self.read)

    def read(self) -> None:
        for kind, event in events_of(self.process):
            if kind in ("screenshot", "pressed", "left"):
                self.room.note(kind, **event)

    def press(self) -> None:
        self.presses += 1
        lead_s = self.dice.choice((1, 1, 2, 4))
        self.room.note("press", press=self.presses, lead_steps=lead_s * STEPS_PER_S)
        print("press", self.presses, self.dice.randrange(8), lead_s,
              file=self.process.stdin, flush=True)

    def play(self, seconds: float) -> None:
        until = min(self.room.machine.now() + seconds, self.room.machine.plan.size.seconds)
        while self.room.machine.now() < until:
            time.sleep(min(1.5, self.dice.expovariate(1.5)))
            self.press()

    def await_answers(self) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while len(self.room.answers) < self.presses and time.monotonic() < deadline:
            time.sleep(0.05)
        self.room.note("answers_awaited")

    def leave(self) -> None:
        self.process.stdin.close()
        end(self.process)
        self.reader.join()


def synthetic_shape(dice: Random, sizes_mb: Sequence[float] = (0.25, 0.5, 1, 2)) -> list[object]:
    return ["--world-mb", dice.choice(sizes_mb), "--seed", dice.randrange(1 << 30),
            "--map", dice.randrange(3), "--maps", 3, "--round-s", dice.choice((0, 0, 7)),
            "--dirty-pattern", dice.choice(("clustered", "scattered", "sweep")),
            "--dirty-kb-per-step", dice.choice((1, 2, 8)), "--messages-per-s", 5]


def live_one_life(machine: Machine, desk: Desk, dice: Random, game: str, fate: str) -> None:
    life_s = machine.plan.size.life_s * dice.uniform(0.5, 1.5)
    flags = synthetic_shape(dice) if game == "synthetic" else ["--seed", dice.randrange(1 << 30)]
    flags += ["--room", f"{fate}-{dice.randrange(1 << 30)}"]  # One name has few crash marks.
    if fate == "lose_log":
        flags += ["--lose-log-at", int(life_s * STEPS_PER_S * dice.uniform(0.2, 0.6))]
    play_out(Room(machine, desk, game, *flags), dice, fate, life_s)


def play_out(room: Room, dice: Random, fate: str, life_s: float,
             before_the_kill: Callable[[], None] = lambda: None) -> None:
    if not room.session:
        room.wait()
        return
    room.note("fate", fate=fate)
    room.desk.rooms.append(room)
    testers = Testers(room, dice, 1500 if fate == "flood" else 2)
    for _ in range(3):
        testers.play(life_s / 3)
        if fate == "kill_uplink":  # Just after a press, so that it is pending.
            time.sleep(dice.uniform(0.01, 0.04))
            signal_uplink(room.process, signal.SIGKILL)
        if fate == "pause_uplink":
            for pid in signal_uplink(room.process, signal.SIGSTOP):
                threading.Timer(life_s / 6, resume, [pid]).start()
    if fate in ("kill_room", "kill_both"):
        before_the_kill()
        return kill(room, testers, uplink_too=fate == "kill_both")
    testers.await_answers()
    sent_step = max(0, room.last_step - 7 * STEPS_PER_S)
    room.desk.rerun_range("steps", room.session, max(0, sent_step - STEPS_PER_S), sent_step)
    testers.leave()
    room.process.terminate()
    room.wait()
    room.desk.review_session(room)


def resume(pid: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGCONT)


def kill(room: Room, testers: Testers, uplink_too: bool) -> None:
    if uplink_too:
        kill_with_its_uplink(room.process)
    room.process.kill()
    testers.process.kill()
    room.wait()
    if not uplink_too:
        room.desk.find_crash_mark(room)


def keep_a_room_running(machine: Machine, desk: Desk, game: str, slot: int) -> None:
    dice = machine.dice(f"{game} {slot}")
    fates = FATES if game == "synthetic" else ASHFALL_FATES
    for fate in itertools.islice(itertools.cycle(fates), 2 * slot + machine.index % 2, None):
        if not machine.under_load():
            return
        live_one_life(machine, desk, dice, game, fate)


def run_filler(machine: Machine, desk: Desk, dice: Random, *flags: object) -> Room:
    """A short session that shares no bytes with any other."""
    room = Room(machine, desk, "synthetic", "--world-mb", machine.plan.size.filler_mb,
                "--unique-percent", 100, "--seed", dice.randrange(1 << 30), "--steps", 10,
                "--players", 2, "--unpaced", *flags, keeps_marks=True)
    room.wait()
    return room


def note_recorders(room: Room) -> None:
    time.sleep(1)  # For them to report it.
    shown, _ = room.machine.tickrec("show", room.session)
    room.note("placed", recorders=[recorder["address"] for recorder in shown.get("recorders", [])])


def fill_disks(machine: Machine, desk: Desk) -> None:
    dice = machine.dice("filler")
    while machine.under_load():
        room = run_filler(machine, desk, dice)
        desk.rooms.append(room)
        if room.session:
            machine.thread(note_recorders, room)
        time.sleep(machine.plan.size.filler_gap_s * len(machine.plan.room_machines))


def hoard(machine: Machine, desk: Desk, fault: Fault) -> None:
    """Makes large marks until the share is full, keeps them for a while, and releases them."""
    machine.sleep_until(fault.at_s)
    machine.note("fault", fault=fault.kind)
    dice, marks, size = machine.dice("hoard"), [], machine.plan.size
    for _ in range(4 * size.budget_mb // size.filler_mb):  # All six budgets, at three copies.
        answers = run_filler(machine, desk, dice, "--mark", 8).answers.values()
        marks += [answer["mark"] for answer in answers if "mark" in answer]
        if any(answer.get("refused") in NO_ROOM for answer in answers):
            break
    time.sleep(fault.for_s)
    for mark in marks:
        desk.held[mark]["release_s"] = machine.now()


def start_rooms(machine: Machine, desk: Desk) -> list[Thread]:
    """Gives the threads, which end soon after the load does."""
    plan = machine.plan
    slots = [("synthetic", slot) for slot in range(plan.size.rooms)]
    if plan.size.ashfall and machine.index == plan.room_machines[-1]:
        slots.append(("ashfall", 0))
    return [machine.thread(fill_disks, machine, desk),
            *(machine.thread(keep_a_room_running, machine, desk, *slot) for slot in slots),
            *(machine.thread(hoard, machine, desk, fault)
              for fault in plan.own_faults(machine.index)
              if fault.kind == "hoard" and fault.at_s > machine.booted_s)]
