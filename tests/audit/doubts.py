"""Marks about which tickrec cannot be sure: with unhashed steps, or with a patch that it cannot
run whole or that passes by luck. The truth of each case is known from how it is made."""
import itertools
import time
from pathlib import Path
from random import Random

from desk import FLEETING_BIT, HIDDEN_BIT, Desk
from heavy_rooms import LEAD_STEPS, note_presses
from machine import Machine
from record import Event
from rooms import Room

MARKED = 100
FIRST = MARKED - LEAD_STEPS
# Brawl cannot reload its script. The first edit changes its world at step 0, and the other nothing.
SCRIPT_EDITS = {"fewer drones": (b"CRATES = 500,", b"CRATES = 499,"),
                "a comment": (b"-- By client.", b"-- By CLIENT.")}


class Doubts:
    """Each mark is kept until its questions have been asked."""

    def __init__(self, machine: Machine, desk: Desk, dice: Random) -> None:
        self.machine, self.desk, self.dice = machine, desk, dice
        self.patch, self.check = machine.scratch / "doubt.so", machine.scratch / "doubt.lua"

    def press(self, fate: str, game: str, *flags: object) -> Event | None:
        room = Room(self.machine, self.desk, game, "--players", 4, "--lead-steps", LEAD_STEPS,
                    "--seed", self.dice.randrange(1 << 30), "--mark", MARKED, *flags,
                    keeps_marks=True)
        if room.session:
            room.note("fate", fate=fate)
            note_presses(room, [MARKED])
        room.wait()
        return self.desk.held.get(room.answers.get(1, {}).get("mark"))

    def ask(self, kind: str, command: str, mark: Event, *arguments: object,
            file: Path | None = None, **context: object) -> None:
        answer, outcome = self.machine.tickrec(command, file or mark["mark"], *arguments)
        got = {key: answer.get(key) for key in ("verdict", "first_step", "last_step", "step",
                                                "unverified_steps", "verified", "inconclusive")}
        got["first_difference"] = (answer.get("first_difference") or {}).get("step")
        got["explained"] = bool(answer.get("advice")
                                and (answer.get("reason") or answer.get("explanation")))
        self.machine.note(kind, command=command, mark=mark["mark"], got=got, **context, **outcome)

    def open_a_window_with_unhashed_steps(self) -> Event | None:
        steps = range(FIRST, MARKED + 1)
        lost = self.dice.choice(([MARKED], [FIRST], self.dice.sample(steps, 5), steps))
        if not (mark := self.press("unhashed", "synthetic", "--lose-hash-at", *lost)):
            return None
        asked = {"asked": [FIRST, MARKED]}
        file = self.machine.scratch / "doubt.tickrec"
        file.unlink(missing_ok=True)
        self.machine.tickrec("export", mark["mark"], "-o", file)
        if file.exists():  # One that admits a gap has the window too.
            self.ask("window", "rerun", mark, file=file, **asked)
        for command, *arguments in (["rerun"], ["history", "steps"], ["inspect", "steps"]):
            self.ask("window", command, mark, *arguments, **asked)
        step = max(FIRST + 1, self.dice.choice(lost))
        self.desk.plant("synthetic", FLEETING_BIT, step, self.patch)
        self.ask("window", "rerun", mark, "--build", self.patch, changed_step=step, **asked)
        return mark

    def edit_a_script(self, has_its_start: bool) -> Event | None:
        gap = [] if has_its_start else ["--lose-log-at", FIRST // 4]
        if not (mark := self.press("scripted", "brawl", "--world-mb", 40, *gap)):
            return None
        library = (self.machine.programs / "games/brawl/brawl.so").read_bytes()
        for case, (old, new) in SCRIPT_EDITS.items():
            assert library.count(old) == 1
            self.patch.write_bytes(library.replace(old, new))
            for command in ("rerun", "batch"):
                self.ask("verdict", command, mark, "--build", self.patch, case=case,
                         has_its_start=has_its_start)
        return mark

    def pass_by_luck(self) -> Event | None:
        """The check is of one step of one recording, and the patch steers the world well before."""
        if not (mark := self.press("lucky", "synthetic")):
            return None
        window = ["--build", self.patch, "--from", FIRST, "--to", MARKED]
        self.desk.plant("synthetic", HIDDEN_BIT, self.dice.randint(FIRST + 1, MARKED - 20),
                        self.patch)
        report, _ = self.machine.tickrec("rerun", mark["mark"], *window)
        if report.get("first_difference"):
            field = report["first_difference"]["fields"][0]["path"]
            value = self.machine.tickrec("inspect", mark["mark"], field)[0].get("value", 0)
            self.check.write_text(f"function check(world, step) if step.number == {MARKED} then "
                                  f"expect(string.format('%s', world.{field}) ~= '{value}', 'met') "
                                  "end end")
            self.ask("verdict", "prove", mark, *window, "--check", self.check, case="luck")
        return mark

    def work(self) -> None:
        unhashed = self.open_a_window_with_unhashed_steps
        cases = [unhashed, lambda: self.edit_a_script(False), unhashed, self.pass_by_luck,
                 unhashed, lambda: self.edit_a_script(True)]
        for case in itertools.islice(itertools.cycle(cases), self.machine.index, None):
            if not self.machine.under_load():
                return
            if mark := case():
                mark["release_s"] = self.machine.now()
            time.sleep(1)
