"""The records of all machines, indexed for the checks."""
import collections
from collections.abc import Iterable
from typing import Any

import yard
from plan import COPIES, RECORDERS, STORE_FAULTS, Fault, Plan
from record import UNHASHED, Event, unpack_hashes

FULL = 0.8  # Of all shares together. From here on, a mark may be refused.
EARLY_S = 3  # The owner's faults may be this early, and clocks this far apart.
LATE_S = 10  # After an outage, for a late owner and for servers to start and find each other.
FIRST_BASE_S = 6
ELECTION_S = 5  # Two, and a fault may come late.
CUT_OFF = ("partition", "power_loss", "deaf", "mute")


class Evidence:
    def __init__(self, events: list[Event]) -> None:
        self.events = collections.defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.plan = Plan(**self["boot"][0]["plan"])
        self.on_one_computer = self["boot"][0].get("loopback")
        # A replacement may have another name than the machine whose place it takes.
        self.places = {host: place for boot in self["boot"]
                       for place, host in enumerate(boot["hosts"])}
        self.faults = self.plan.faults()
        self.saved = self.first_by("saved", "mark")
        self.listed = self.first_by("listed", "mark")
        self.releasing = self.first_by("releasing", "mark")
        self.released = {release["mark"]: release for release in reversed(self["release"])
                         if release["code"] == 0}
        self.rooms = self.first_by("room", "session")
        self.fates = {event["session"]: event["fate"] for event in self["fate"]}
        self.fatal_steps = {event["session"]: event["step"] for event in self["fate"]
                            if event["fate"] in ("crash", "hang")}
        self.lost_steps = {event["session"]: event["step"] for event in self["lost_log"]}
        self.live = collections.defaultdict(dict)
        for event in self["steps"]:
            self.live[event["session"]].update(
                enumerate(unpack_hashes(event["hashes"]), event["first_step"]))
        for played in self["rerun"] + self["window"]:
            self.accept_if_nothing_was_hashed(played)
        self.diaries = collections.defaultdict(list)
        for diary in self["diary"]:
            self.diaries[diary["session"]] += [yard.Row(*row) for row in diary["rows"]]

    def __getitem__(self, kind: str) -> list[Event]:
        return self.events[kind]

    def accept_if_nothing_was_hashed(self, played: Event) -> None:
        """Such a re-run is rightly inconclusive, and is then judged as an identical one."""
        got, mark = played["got"], self.saved.get(played.get("mark"))
        if mark and got.get("verdict") == "inconclusive" and got.get("first_step") is not None:
            steps = range(got["first_step"], got["last_step"] + 1)
            if all(self.live[mark["session"]].get(step) == UNHASHED for step in steps):
                played.update(code=0, got={**got, "verdict": "identical"})

    def first_by(self, kind: str, *keys: str) -> dict[Any, Event]:
        return {key: events[0] for key, events in self.all_by(kind, *keys).items()}

    def all_by(self, kind: str, *keys: str) -> dict[Any, list[Event]]:
        groups = collections.defaultdict(list)
        for event in self[kind]:
            values = tuple(event[key] for key in keys)
            groups[values if len(keys) > 1 else values[0]].append(event)
        return groups

    def ends_in_its_fatal_step(self, got: Event) -> bool:
        """By what its room was told to do, and not by the report's own word."""
        return "last_step" in got and self.fatal_steps.get(got["session"]) == got["last_step"]

    def was_held_throughout(self, event: Event) -> bool:
        """Whether a command ran after its mark was acknowledged and before any release."""
        saved, releasing = self.saved.get(event.get("mark")), self.releasing.get(event.get("mark"))
        if not saved:
            return False
        margin_s = 0 if saved["machine"] == event["machine"] else 0.5
        return saved["t"] + margin_s <= event["began"] and (
            not releasing or event["t"] + margin_s <= releasing["t"])

    def unread_step(self, session: str) -> int | None:
        """The step whose files a killed room of the yard may not have read: the first that is not
        in its diary, which the game writes once it has read them."""
        if session in self.diaries and self.fates.get(session) in ("kill_room", "kill_both"):
            return 1 + max([0, *self.live[session], *(row.step for row in self.diaries[session])])
        return None

    def in_outage(self, machine: int, first_s: float, last_s: float) -> bool:
        """Whether the machine could reach no gateway, or too few recorders, at some time then."""
        def is_outage(fault: Fault) -> bool:
            return (self.plan.recorders_struck(fault) >= COPIES
                    or fault.machines == self.plan.gateways
                    or machine in fault.machines and fault.kind in CUT_OFF)
        faults = self.faults_between(first_s, last_s)
        # The cold store counts as two, so with one more recorder all three copies are away.
        lacks_three = any(fault.kind in STORE_FAULTS for fault in faults) and any(
            map(self.plan.recorders_struck, faults))
        return first_s < EARLY_S or lacks_three or any(map(is_outage, faults))

    def faults_between(self, first_s: float, last_s: float) -> list[Fault]:
        return [fault for fault in self.faults
                if fault.at_s - EARLY_S < last_s and first_s < fault.at_s + fault.for_s + LATE_S]

    def may_lack_the_ledger(self, event: Event) -> bool:
        """One recorder that stops costs only an election. One that is half alive may cost more."""
        def is_a_cause(fault: Fault) -> bool:
            struck = self.plan.recorders_struck(fault)
            if struck == 1 and fault.kind in ("crash", "pause", "power_loss", "restart", "wipe"):
                return event["began"] < fault.at_s + ELECTION_S
            return struck > 0 or event["machine"] in fault.machines and (
                fault.kind in CUT_OFF or event["machine"] in self.plan.gateways)
        return event["began"] < self.plan.all_upgraded_s() or any(
            map(is_a_cause, self.faults_between(event["began"], event["t"])))

    def may_miss_a_recorder(self, event: Event) -> bool:
        """Only then may an export admit a gap."""
        return self.may_lack_the_ledger(event) or any(
            map(self.plan.recorders_struck, self.faults_between(event["began"], event["t"])))

    def was_refused_for_no_quorum(self, event: Event) -> bool:
        """Of six machines, operations.md lets one fail. The refusal must give that reason."""
        return "the ledger needs" in event.get("error", "") and any(
            self.plan.recorders_struck(fault) > 1
            for fault in self.faults_between(event["began"], event["t"]))

    def was_too_old_to_open(self, event: Event) -> bool:
        """As upgrading.md says, the released programs cannot re-run a new room's mark. They must
        say what to do. The API's re-runs are played by a gateway's worker."""
        on_workers = "status" in event or event.get("on_workers")
        players = self.plan.gateways if on_workers else [event["machine"]]
        room = self.rooms.get(self.saved[event["mark"]]["session"], {})
        return (event.get("error", "").endswith("; upgrade it") and room.get("todays", False)
                and event["began"] < max(map(self.plan.upgraded_s, players)) + EARLY_S)

    def own_gateway_was_away(self, event: Event) -> bool:
        """For a request that only the gateway of its own machine could answer."""
        machine, span = event["machine"], (event["began"], event["t"])
        return self.in_outage(machine, *span) or any(
            machine in fault.machines for fault in self.faults_between(*span))

    def machines(self, addresses: Iterable[str]) -> set[int]:
        return {self.places[address.partition(":")[0]] for address in addresses}

    def zones(self, addresses: Iterable[str]) -> set[str | None]:
        return {self.plan.zone(machine) for machine in self.machines(addresses)}

    def presses_between(self, first_s: float, last_s: float) -> list[tuple[Event, Event | None]]:
        """Each press then with its answer, if it had one."""
        answers = self.first_by("answer", "session", "press")
        return [(press, answers.get((press["session"], press["press"])))
                for press in self["press"] if first_s <= press["t"] <= last_s]

    def was_frozen(self, uploads: Event) -> bool:
        """Whether the room's uplink was: as its fate, or for a partition on one computer."""
        began_s = self.rooms[uploads["session"]]["t"]
        return self.fates[uploads["session"]] == "pause_uplink" or self.on_one_computer and any(
            fault.kind == "partition" and uploads["machine"] in fault.machines
            and began_s < fault.at_s + fault.for_s + 1 and fault.at_s < uploads["t"]
            for fault in self.faults)

    def outruns_its_memory(self, session: str) -> bool:
        """Whether the room's new rounds rewrite more in 40 s than capture.md says is kept."""
        words = self.rooms[session]["flags"].split()
        flags = dict(zip(words, words[1:]))
        world_mb, round_s = float(flags.get("--world-mb", 0)), float(flags.get("--round-s", 0))
        return round_s > 0 and world_mb * (40 // round_s) > 24 + world_mb / 4

    def fullest_share(self, first_s: float, last_s: float) -> float | None:
        """The most of the reachable recorders' shares that a gateway saw used, or None."""
        return max((status["held_bytes"] / status["share_bytes"] for status in self["status"]
                    if first_s <= status["t"] <= last_s), default=None)

    def part_of_the_shares(self, at_s: float) -> float:
        """The outage run's wiped recorders come back with its gateways, so the first status has
        more shares than there were. This is the part that there were, or 1 at any other time."""
        wiped = [fault.machines for fault in self.faults if self.plan.is_outage
                 and fault.kind == "wipe" and 0 < at_s - fault.at_s < fault.for_s]
        return 1 - len(wiped[0]) / RECORDERS if self.plan.gateways in wiped[1:] else 1

    def shares_were_full(self, first_s: float, last_s: float) -> bool:
        return (self.fullest_share(first_s, last_s) or 0) >= FULL
