"""People and scripts on several machines, who all edit, release and restore the same few marks."""
import itertools
import time
from pathlib import Path
from threading import Thread

from desk import Desk
from machine import Machine
from record import Event
from rooms import Room
from upkeep_rooms import patiently, upgrade
from web import NO_ANSWER, Web

ROOM = "contested"
AT_ONCE = 3
TURN_S = 30  # Then three others are contested, since a mark takes only 1,000 edits.
STEPS = range(20, 68, 2)
SCRIPTS = 3  # On each gateway's machine.
SCRIPT_PATIENCE_S = 3  # Shorter than many faults, so that requests outlive their senders.
THINK_S = 0.1


def shown_of(mark: Event) -> list[object]:
    facts = mark["facts"]
    return [facts.get("ticket", ""), facts.get("status", ""), mark["state"] == "released"]


class Triager:
    """Works by command. Each edit sets a ticket that no other does."""
    RELEASES = ["release", "release_if_fixed", "restore", "restore", "restore"]

    def __init__(self, machine: Machine, name: str) -> None:
        self.machine, self.dice = machine, machine.dice(name)
        self.names = (f"{name}-{machine.index}-{machine.boots}-{n}" for n in itertools.count())

    def find_marks(self) -> list[str] | None:
        listing, _ = self.machine.tickrec("marks", "--room", ROOM, "--state", "any")
        # Those who try the limits may have marked its session by command.
        marks = sorted(mark["id"] for mark in listing.get("marks", [])
                       if mark["origin"] == "press")
        return marks if len(marks) == len(STEPS) else None

    def fetch(self, mark: str) -> tuple[Event, Event]:
        return self.machine.tickrec("show", mark)

    def read(self, mark: str) -> Event | None:
        """An answer that is not confirmed is held to the age that it gives."""
        shown, outcome = self.fetch(mark)
        stale_ms = shown.get("ledger", {}).get("stale_ms")
        if stale_ms is not None:
            self.machine.note("triage", act="read", mark=mark, shown=shown_of(shown), effect=True,
                              confirmed=shown["ledger"]["confirmed"],
                              began=outcome["began"] - stale_ms / 1000)
        return shown if "facts" in shown else None

    def change(self, act: str, mark: str, seen: Event | None, ticket: str, status: str) -> Event:
        """Gives the outcome for the record."""
        words, done = {
            "edit": (["edit", mark, "--ticket", ticket, "--status", status], "facts"),
            "release": (["release", mark], "released"),
            "release_if_fixed": (["release", "--id", mark, "--status=fixed", "--yes"], "released"),
            "restore": (["release", "--undo", mark], "restored")}[act]
        answer, outcome = self.machine.tickrec(*words)
        is_sure = done in answer or outcome["error"].startswith("tickrec: nothing was changed")
        return {**outcome, "was": None, "effect": bool(answer.get(done)) if is_sure else None}

    def look_back_at(self, mark: str) -> None:
        """No later fault may undo its edits. It is restored, since a full bin may purge it."""
        seen = self.read(mark)
        if seen and seen["state"] == "released":
            self.machine.note("triage", act="restore", mark=mark,
                              **self.change("restore", mark, seen, next(self.names), ""))

    def work(self) -> None:
        marks = patiently(self.find_marks)
        while self.machine.under_load():
            first = int(max(self.machine.now(), 0) / TURN_S) * AT_ONCE % len(marks)
            mark = self.dice.choice(marks[first:first + AT_ONCE])
            if first and self.dice.random() < 0.2:
                self.look_back_at(self.dice.choice(marks[:first]))
            seen = self.read(mark) if self.dice.random() < 0.7 else None
            time.sleep(self.dice.expovariate(1 / THINK_S))
            # The last release's servers would destroy the mark.
            has_a_bin = self.machine.now() > self.machine.plan.all_upgraded_s()
            act = self.dice.choice(["edit"] * 6 + self.RELEASES * has_a_bin)
            ticket, status = next(self.names), self.dice.choice(("open", "fixed"))
            self.machine.note("triage", act=act, mark=mark, ticket=ticket, new_status=status,
                              **self.change(act, mark, seen, ticket, status))


class Script(Triager):
    """Works by HTTP, on its own machine's gateway."""
    RELEASES = ["release", "restore", "restore", "restore"]
    ROUTES = {"edit": "PATCH marks/{}", "release": "DELETE marks/{}",
              "restore": "POST marks/{}/restore"}

    def __init__(self, machine: Machine, name: str, certificate: Path) -> None:
        super().__init__(machine, name)
        self.web = Web(machine, certificate, SCRIPT_PATIENCE_S)
        self.token = machine.mint("engineer")["token"]
        self.to_repeat: tuple[str, Event, int] | None = None

    def fetch(self, mark: str) -> tuple[Event, Event]:
        return self.web.ask(self.token, f"GET marks/{mark}")

    def repeat_the_last_change(self) -> None:
        if self.to_repeat and self.dice.random() < 0.2:
            route, body, first_status = self.to_repeat
            self.machine.note("repeat", route=route, first_status=first_status,
                              **self.web.ask(self.token, route, body)[1])

    def change(self, act: str, mark: str, seen: Event | None, ticket: str, status: str) -> Event:
        self.repeat_the_last_change()
        body: Event = {"ticket": ticket, "status": status} if act == "edit" else {}
        was = shown_of(seen)[0] if seen else None
        if seen and "version" in seen:
            body["request_id"] = ticket
        if seen and "version" in seen and self.dice.random() < 0.7:
            body["version"] = seen["version"]
        elif seen and act == "edit":
            body["was"] = {"ticket": was}
        route = self.ROUTES[act].format(mark)
        _, outcome = self.web.ask(self.token, route, body)
        is_answered = NO_ANSWER < outcome["status"] < 500
        self.to_repeat = (route, body, outcome["status"]) if (
            is_answered and "request_id" in body) else None
        is_sure = is_answered or any(words in outcome["error"]
                                     for words in ("nothing was changed", "ConnectionRefused"))
        return {**outcome, "was": was, "effect": outcome["status"] == 200 if is_sure else None}


def make_and_check_marks(machine: Machine) -> None:
    """They are in and out of the bin, so no working desk gets them. All must re-run at the end."""
    desk = Desk(machine)
    room = Room(machine, desk, "synthetic", "--room", ROOM, "--players", 2,
                "--steps", STEPS[-1] + 9, "--mark", ",".join(map(str, STEPS)), keeps_marks=True)
    room.wait()
    marks = list(desk.held.values())
    for mark in marks:
        machine.note("releasing", mark=mark["mark"])
    machine.sleep_until(machine.plan.size.seconds + 2 * SCRIPT_PATIENCE_S)
    for mark in marks:
        Triager(machine, "last").read(mark["mark"])
        machine.tickrec("release", "--undo", mark["mark"])
        desk.rerun_mark(mark, "restored")


def start(machine: Machine, desk: Desk) -> list[Thread]:
    threads = [machine.thread(upgrade, machine), machine.thread(Triager(machine, "desk").work)]
    if machine.index == machine.plan.room_machines[0]:
        threads.append(machine.thread(make_and_check_marks, machine))
    return threads


def start_scripts(machine: Machine, certificate: Path) -> None:
    for number in range(SCRIPTS):
        machine.thread(lambda name: Script(machine, name, certificate).work(), f"script{number}")
