"""An engineer's desk: re-runs, patches, marks, edits and releases, with every answer noted."""
import collections
import itertools
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING

from machine import PATIENCE_S, Machine, cold_copies
from plan import ZONES
from record import Event, pack_hashes

if TYPE_CHECKING:
    from rooms import Room

PATCH_MARKER = b"tickrec: planted patch".ljust(24, b"\0")  # See games/synthetic/planted*.hpp.
NOTHING, HIDDEN_BIT, FLEETING_BIT = range(3)
KEPT_FOR_EVER, KEPT_TO_GO_COLD = 0.04, 0.2
OLD_EXPORTS = 10  # On each machine.
THINK_S = 0.03
SWEEPERS = 4
MARK_FIELDS = ("mark", "session", "step", "first_step", "last_step")


def is_repaired(listed: Event) -> bool:
    zones = {holder["zone"] for holder in listed["holders"]}
    return listed["state"] == "held" and (len(zones) == ZONES or zones == {""})


class Desk:
    """Only the machine that made a mark edits or releases it. `held` has those it has not."""

    def __init__(self, machine: Machine) -> None:
        self.machine, self.note, self.dice = machine, machine.note, machine.dice("desk")
        self.held, self.fresh, self.rooms = {}, collections.deque(), []
        self.sessions, self.to_release_again = set(), collections.deque()
        self.released, self.veteran, self.old_exports = [], None, []
        # With --full-hash a world is restored whole, and without it on demand.
        self.places = [["--workers"], ["--workers", "--cold"]] * machine.plan.has_many_workers
        self.ways_to_rerun = itertools.cycle((["--full-hash"], [], *self.places))
        self.rebuilt = itertools.cycle((True, True, not machine.plan.is_upkeep))
        for event in machine.record.earlier:
            if event["kind"] == "room":
                self.sessions.add(event["session"])
            if event["kind"] == "saved":
                self.held[event["mark"]] = event
            if event["kind"] == "releasing":
                self.held.pop(event["mark"], None)

    def take(self, game: str, origin: str, answer: Event, keep: bool = False) -> None:
        """Looks after a mark that was just acknowledged."""
        plan = self.machine.plan
        kept, life_s = (KEPT_TO_GO_COLD, plan.size.life_s) if plan.is_features else (
            KEPT_FOR_EVER, plan.size.life_s / 4)
        keep = keep or game in ("synthetic", "yard") and self.dice.random() < kept
        release_s = self.machine.now() + self.dice.expovariate(1 / life_s)
        mark = self.note("saved", **{field: answer[field] for field in MARK_FIELDS}, game=game,
                         origin=origin, release_s=None if keep else round(release_s, 1))
        self.held[mark["mark"]] = mark
        self.fresh.append(mark)

    def rerun(self, why: str, *arguments: object, **context: object) -> int:
        way = next(self.ways_to_rerun)
        if isinstance(arguments[0], Path) and way in self.places:
            way = []
        report, outcome = self.machine.tickrec("rerun", *arguments, "--hashes", *way)
        got = {key: report[key] for key in ("verdict", "session", "first_step", "last_step",
                                            "unverified_steps", "outlived_live_room", "pieces",
                                            "ledger_confirmed")
               if key in report}
        if report.get("hashes"):
            got["hashes"] = pack_hashes(report["hashes"])
        if report.get("hashes") and "--full-hash" in way:
            got["full_hash"] = pack_hashes([report.get("full_hash")])
        if stop := (report.get("original") or {}).get("stop"):
            got["stop_step"] = stop["step"]
        if report.get("first_difference"):
            got["first_difference"] = report["first_difference"]["step"]
        self.note("rerun", why=why, **outcome, **context, got=got)
        return outcome["code"]

    def rerun_mark(self, mark: Event, why: str = "mark") -> int:
        return self.rerun(why, mark["mark"], mark=mark["mark"])

    def plant(self, game: str, change: int, step: int, patched: Path | None = None) -> Path:
        """Gives a build that makes this change in this step."""
        library = (self.machine.programs / "games" / game / f"{game}_planted.so").read_bytes()
        patched = patched or self.machine.scratch / "patched.so"
        patched.write_bytes(library.replace(PATCH_MARKER + bytes(16),
                                            PATCH_MARKER + struct.pack("<QQ", change, step)))
        return patched

    def rerun_patched(self, mark: Event) -> None:
        if mark["last_step"] <= mark["first_step"]:
            return
        game, change = mark["game"], self.dice.choice((NOTHING, HIDDEN_BIT, FLEETING_BIT))
        step = self.dice.randint(mark["first_step"] + 1, mark["last_step"])
        patched = self.plant(game, change, step)
        self.rerun("patched", mark["mark"], "--build", patched, "--from", mark["first_step"],
                   "--to", mark["last_step"], mark=mark["mark"],
                   changed_step=None if change == NOTHING else step)

    def rerun_export(self, mark: Event) -> None:
        file, is_old = self.machine.data / "export.tickrec", not self.machine.is_upgraded()
        file.unlink(missing_ok=True)
        _, outcome = self.machine.tickrec("export", mark["mark"], "-o", file)
        # One that admits a gap is held to the same promises as any other.
        self.note("export", mark=mark["mark"], is_written=file.exists(), **outcome)
        if file.exists():
            self.rerun("export", file, mark=mark["mark"])
            if self.machine.plan.is_upkeep:
                self.import_file(file, mark)
            if is_old and len(self.old_exports) < OLD_EXPORTS:
                kept = file.rename(file.with_name(f"old-{len(self.old_exports)}.tickrec"))
                self.old_exports.append((kept, mark))
        file.unlink(missing_ok=True)

    def import_file(self, file: Path, mark: Event) -> None:
        """The new mark is held to the steps that the exported one was promised."""
        answer, outcome = self.machine.tickrec("import", file)
        if self.note("import", mark=mark["mark"], **outcome)["code"] == 0:
            self.take(mark["game"], "import", {**mark, "mark": answer["mark"]})

    def widen(self, mark: Event) -> None:
        answer, outcome = self.machine.tickrec("mark", mark["mark"], "--before",
                                               f"{self.dice.choice((1, 3, 6))}s")
        if outcome["code"] == 0:
            self.note("widened", mark=mark["mark"], first_step=answer["first_step"],
                      last_step=answer["last_step"], **outcome)

    def new_ticket(self) -> str:
        return f"ticket-{self.dice.randrange(1 << 30)}"

    def set_ticket(self, mark_id: str, *flags: str) -> str | None:
        """Gives the new ticket, if it was saved."""
        ticket = self.new_ticket()
        self.note("editing", mark=mark_id, ticket=ticket)
        _, outcome = self.machine.tickrec("edit", mark_id, "--ticket", ticket, *flags)
        return None if self.note("edit", mark=mark_id, ticket=ticket, **outcome)["code"] else ticket

    def edit(self, mark: Event) -> None:
        self.set_ticket(mark["mark"])

    def release(self, mark_id: str) -> None:
        self.note("releasing", mark=mark_id)
        self.held.pop(mark_id, None)
        # A purge deletes packs from the cold store, beside those that other marks share.
        purges = self.machine.plan.is_features and self.dice.random() < 0.5
        _, outcome = self.machine.tickrec("release", mark_id, *["--now"] * purges)
        if self.note("release", mark=mark_id, purges=purges, **outcome)["code"]:
            self.to_release_again.append(mark_id)
        else:
            self.released.append(mark_id)

    def reopen_released_marks(self) -> None:
        dice = self.machine.dice("reopen")
        while self.machine.under_load():
            time.sleep(0.5)
            if self.released:
                mark_id = dice.choice(self.released[-dice.choice((50, 200, 5000)):])
                self.note("reopen", mark=mark_id, **self.machine.tickrec("rerun", mark_id)[1])

    def release_if_intact(self, mark: Event) -> None:
        """A release would hide the loss of a mark, so one that does not re-run is kept."""
        if self.rerun_mark(mark, "last") == 0:
            self.release(mark["mark"])
        else:
            mark["release_s"] = self.machine.now() + 3

    def rerun_recent_steps(self, _: object) -> None:
        """Of the room that plays long enough for checkpoints after its first."""
        if room := self.veteran:
            self.rerun_steps(room, earliest=max(0, room.last_step - 1200))

    def rerun_steps(self, room: "Room", earliest: int = 0) -> None:
        """Steps that no mark need hold, across the room's gap if it has one."""
        step = (room.lost_steps or [self.dice.randint(earliest, room.last_step)])[0]
        first = max(0, step - self.dice.randint(-5, 40))
        last = max(first, step + self.dice.randint(-5, 40))
        self.rerun_range("steps", room.session, first, last)

    def rerun_range(self, why: str, session: str, first: int, last: int) -> None:
        self.rerun(why, session, "--from", first, "--to", last,
                   session=session, first_step=first, last_step=last)

    def rerun_follow_up_holds(self, mark: Event) -> None:
        shown, outcome = self.machine.tickrec("show", mark["mark"])
        if outcome["code"] == 0:
            holds = [(hold["purpose"], hold["steps"]["first"], hold["steps"]["last"])
                     for hold in shown["holds"]]
            self.note("holds", mark=mark["mark"], holds=holds)
            for purpose, first, last in holds:
                if purpose in ("aftermath", "lead-up"):
                    self.rerun_range("hold", mark["session"], first, last)

    def mark_what_is_about_to_be_evicted(self, _: object) -> None:
        """Searches this machine's sessions for the oldest filler of which anything is kept."""
        fillers = [room for room in self.rooms if room.keeps_marks]
        for room in fillers[:3]:
            if self.mark_by_command(room) == 0:
                return
            self.rooms.remove(room)

    def mark_by_command(self, room: "Room") -> int:
        step = self.dice.randint(0, room.last_step)
        answer, outcome = self.machine.tickrec("mark", room.session, "--step", step,
                                               "--before", "2s")
        self.note("mark_command", session=room.session, step=step, **outcome)
        if outcome["code"] == 0 and answer["id"] not in self.held:
            self.take(room.game, "command", {**answer, "mark": answer["id"]})
            if room.keeps_marks:
                self.held[answer["id"]]["release_s"] = self.machine.now() + 1  # They are large.
        return outcome["code"]

    def find_crash_mark(self, room: "Room") -> None:
        deadline = time.monotonic() + self.machine.plan.size.life_s
        while time.monotonic() < deadline:
            listing, _ = self.machine.tickrec("marks", "--session", room.session, "--limit", 0)
            for mark in listing.get("marks", []):
                if mark["origin"] == "crash" and mark["state"] == "held":
                    return self.take(room.game, "crash", {**mark, "mark": mark["id"]})
            time.sleep(0.3)

    def review_session(self, room: "Room") -> None:
        listing, outcome = self.machine.tickrec("clients", room.session, "--list")
        self.note("uploads", session=room.session, **{**listing, **outcome})

    def release_what_is_due(self) -> None:
        for mark in list(self.held.values()):
            is_due = mark["release_s"] is not None and mark["release_s"] < self.machine.now()
            if is_due and self.machine.under_load():
                self.release_if_intact(mark)
        if self.to_release_again:
            self.release(self.to_release_again.popleft())

    def work(self) -> None:
        on_a_mark = [self.rerun_mark] * 20 + [self.rerun_patched] * 8 + [self.edit] * 3
        on_a_mark += [self.rerun_export]
        on_a_room = [self.rerun_steps] * 8 + [self.mark_by_command,
                                              self.mark_what_is_about_to_be_evicted]
        if self.machine.plan.is_upkeep:
            on_a_mark += [self.widen] * 2
            on_a_room += [self.rerun_recent_steps] * 4
        if self.machine.plan.is_features:
            on_a_mark += [self.widen] * 2
        while self.machine.under_load():
            while self.fresh and self.machine.under_load():
                self.rerun_mark(self.fresh.popleft(), "fresh")
            if not self.machine.plan.is_features:
                self.release_what_is_due()
            marks, rooms = list(self.held.values()), [room for room in self.rooms if room.session]
            if marks and self.dice.random() < 0.8:
                self.dice.choice(on_a_mark)(self.dice.choice(marks))
            elif rooms:
                played = [room for room in rooms if not room.keeps_marks] or rooms
                self.dice.choice(on_a_room)(self.dice.choice(played[-12:]))
            time.sleep(THINK_S)

    def rerun_others_marks(self) -> None:
        """For a machine with no rooms: finds marks as an engineer would, by searching. A hang
        would keep it waiting."""
        while self.machine.under_load():
            listing, _ = self.machine.tickrec("marks", "--limit", 200)
            marks = [mark for mark in listing.get("marks", []) if mark["origin"] != "hang"]
            for mark in self.dice.sample(marks, min(10, len(marks))):
                self.rerun_mark({"mark": mark["id"]}, "found")
                time.sleep(THINK_S)
            time.sleep(THINK_S)

    def sweep(self) -> None:
        """Once all is quiet: waits for repair, lists every mark, and re-runs each held one."""
        for file, mark in self.old_exports:
            self.rerun("old export", file, exported=mark["mark"])
            self.import_file(file, mark)
        deadline = time.monotonic() + PATIENCE_S
        while True:
            listing, _ = self.machine.tickrec("marks", "--limit", 0, "--state", "any")
            repaired = {mark["id"] for mark in listing.get("marks", []) if is_repaired(mark)}
            if listing.get("marks") and repaired >= self.held.keys():
                break
            if time.monotonic() > deadline:
                break
            time.sleep(0.5)
        for mark in listing.get("marks", []):
            if mark["session"] in self.sessions:
                self.note("listed", mark=mark["id"], ticket=mark["facts"].get("ticket"),
                          holders=[holder["address"] for holder in mark["holders"]],
                          cold_copies=cold_copies(mark),
                          **{key: mark[key] for key in ("session", "step", "origin", "state",
                                                        "proof", "first_step", "last_step")})
        with ThreadPoolExecutor(SWEEPERS) as pool:
            list(pool.map(self.rerun_all_of, list(self.held.values())))
        self.note("swept")

    def rerun_all_of(self, mark: Event) -> None:
        self.rerun_mark(mark, "sweep")
        self.rerun_follow_up_holds(mark)
