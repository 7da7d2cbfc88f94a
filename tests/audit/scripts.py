"""A studio's scripts at this machine's gateway: they page, ask for re-runs, and overstep limits."""
import time
from collections.abc import Callable
from pathlib import Path

from machine import Machine, stale_s
from record import Event
from triage import ROOM
from web import Web

GAP_S = 2
PAGE = 50
BURST_AT, MOST_REQUESTS = 0.3, 5000

# For each limit of limits.md: its size, and a command that gives a mark that much.
LIMITS: dict[str, tuple[int, Callable[[Event, int], list[object]]]] = {
    "search": (4096, lambda _, size: ["marks", "x" * size]),
    "owner": (256, lambda mark, size: ["edit", mark["id"], "--owner", "x" * size]),
    "status": (256, lambda mark, size: ["edit", mark["id"], "--status", "x" * size]),
    "note": (4096, lambda mark, size: [*mark_again(mark), "--note", "x" * size]),
    "tag": (256, lambda mark, size: [*mark_again(mark), "--tag", "x" * size]),
    "tags": (32, lambda mark, size: [*mark_again(mark), *(f"--tag={n}" for n in range(size))]),
}
# What api.md says is refused as invalid: a route, a body and headers.
MALFORMED = {
    "unknown parameter": ("GET marks?colour=red", None, None),
    "repeated parameter": ("GET marks?limit=1&limit=2", None, None),
    "not UTF-8": ("GET marks?text=%ff", None, None),
    "unknown field": ("PATCH marks/{id}", {"colour": "red"}, None),
    "misplaced dry run": ("DELETE marks/{id}?dry_run=true", None, None),
    "long timeline": ("GET sessions/{session}/timeline?first=0&last=108001", None, None),
    "long headers": ("GET me", None, {"X-Padding": "x" * (16 << 10)}),
    "long body": ("PATCH marks/{id}", None, {"Content-Length": str((1 << 20) + 1)}),
}


def mark_again(mark: Event) -> list[object]:
    return ["mark", mark["session"], "--step", mark["last_step"], "--before", "1s"]


class Scripts:
    def __init__(self, machine: Machine, gateway: str, certificate: Path) -> None:
        self.machine, self.gateway, self.web = machine, gateway, Web(machine, certificate)
        self.token, self.dice = machine.mint("engineer")["token"], machine.dice("scripts")

    def read_every_page(self) -> list[Event]:
        began, silent, after = round(self.machine.now(), 3), 0, ""
        marks: list[Event] = []
        stalest_s = 0.0
        while True:
            page, outcome = self.web.ask(self.token, f"GET marks?limit={PAGE}{after}")
            if outcome["status"] != 200:
                return []
            marks += page["marks"]
            silent, after = max(silent, page["silent_recorders"]), f"&after={page['next']}"
            stalest_s = max(stalest_s, stale_s(page))
            if not page["next"]:
                break
        self.machine.note_list("pages", marks, began=began, silent=silent, stale_s=stalest_s)
        return marks

    def open_through_the_api(self, mark: Event) -> None:
        """A dry run that released the mark would be noticed as its loss."""
        self.web.ask(self.token, "POST releases", {"marks": [mark["id"]], "dry_run": True})
        report, outcome = self.web.ask(self.token, f"GET marks/{mark['id']}/rerun/report")
        got = {key: report.get(key) for key in ("verdict", "session", "first_step", "last_step",
                                                "outlived_live_room")}
        self.machine.note("view", mark=mark["id"], got=got, **outcome)

    def try_a_limit(self, mark: Event) -> None:
        name = self.dice.choice(list(LIMITS))
        if name == "status" and mark["room"] == ROOM:
            return  # Every change to a contested mark's status must be in the record of triage.py.
        limit, command = LIMITS[name]
        for size in (limit, limit + 1):
            words, todays = command(mark, size), self.machine.is_upgraded()
            answer, outcome = self.machine.tickrec(*words, "--gateways", self.gateway)
            self.machine.note("limit", name=name, limit=limit, size=size, todays=todays, **outcome)
            if words[0] == "mark" and outcome["code"] == 0:
                self.machine.tickrec("release", answer["id"])

    def send_something_malformed(self, mark: Event) -> None:
        name = self.dice.choice(list(MALFORMED))
        route, body, headers = MALFORMED[name]
        _, outcome = self.web.ask(self.token, route.format(**mark), body, headers)
        self.web.close()  # As the gateway may have.
        self.machine.note("malformed", name=name, **outcome)

    def burst(self) -> None:
        """Asks with a new token until it is turned away, and then once with another."""
        token, began = self.machine.mint("engineer")["token"], self.machine.now()
        for answered in range(MOST_REQUESTS):
            status = self.web.ask(token, "GET me")[1]["status"]
            if status != 200:
                break
        self.machine.note("burst", began=began, answered=answered, status=status,
                          others_status=self.web.ask(self.token, "GET me")[1]["status"])

    def keep_running(self) -> None:
        has_burst = False
        while self.machine.under_load():
            marks = [mark for mark in self.read_every_page()[:PAGE] if mark["origin"] == "press"]
            if marks:
                for act in (self.open_through_the_api, self.try_a_limit,
                            self.send_something_malformed):
                    act(self.dice.choice(marks))
            if not has_burst and self.machine.now() > BURST_AT * self.machine.plan.size.seconds:
                self.burst()
                has_burst = True
            time.sleep(GAP_S)
