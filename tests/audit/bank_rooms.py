"""Recorded servers of bank.c, their customers, and the engineers who patch them."""
import contextlib
import os
import re
import signal
import socket
import struct
import subprocess
import time
from pathlib import Path
from threading import Thread

from machine import PATIENCE_S, Machine
from record import Event
from rooms import children_of, end

LIMIT = 100
BUILDS = ("RECORDED", "HARMLESS", "FIXED", "WIDER", "WIDER-FIXED")  # By their definitions.
CHECK = f"function check(world) expect(world.account.balance <= {LIMIT}, 'too much') end"
FATES = ("plain", "kill_uplink", "kill_server")
NOTED_KEYS = ("verdict", "method", "first_step", "last_step", "value", "evidence", "doubt",
              "reason", "obstacles")


class Bank:
    """One running server, and its customer."""

    def __init__(self, machine: Machine, program: Path, marks: list[Event]) -> None:
        self.machine, self.marks = machine, marks
        self.name = f"bank-{machine.index}-{machine.now():.3f}"
        self.pressed, self.answered = 0, 0
        self.process = machine.spawn("room", "tickrec", "record", "--room", self.name, "--",
                                     program, stdout=subprocess.PIPE, cwd=machine.data)
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.settimeout(PATIENCE_S)
        self.socket.connect(("127.0.0.1", int(self.process.stdout.readline())))
        self.reader = machine.thread(self.read)

    def read(self) -> None:
        for line in self.process.stdout:
            press, text = line.strip().split(" ", 1)
            saved = re.match(r"Saved as (\w+)", text)
            answer = self.machine.note("bank_answer", bank=self.name, press=int(press), text=text,
                                       mark=saved and saved[1])
            self.marks += [answer] * bool(saved)
            self.answered += 1

    def send(self, amount: int = 0, press: int = 0) -> None:
        """The reply leaves as its step ends, so a step has at most one request."""
        self.socket.send(struct.pack("<II", amount, press))
        step, balance = struct.unpack("<II", self.socket.recv(8))
        self.machine.note("bank_reply", bank=self.name, amount=amount, press=press,
                          step=step, balance=balance)

    def press(self) -> None:
        self.pressed += 1
        self.send(press=self.pressed)

    def kill_uplink(self) -> None:
        """The server is the command's child, and the uplink is the server's."""
        for uplink in (pid for server in children_of(self.process.pid)
                       for pid in children_of(server)):
            with contextlib.suppress(ProcessLookupError):
                os.kill(uplink, signal.SIGKILL)
                self.machine.note("bank_uplink_killed", bank=self.name)

    def close(self, number: int) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while self.answered < self.pressed and time.monotonic() < deadline:
            time.sleep(0.05)
        self.process.send_signal(number)
        end(self.process)
        self.reader.join()
        self.socket.close()
        self.machine.note("bank_closed", bank=self.name)


class Banker:
    """No mark of a bank is released."""

    def __init__(self, machine: Machine) -> None:
        self.machine, self.dice = machine, machine.dice("banker")
        self.marks = [event for event in machine.record.earlier
                      if event["kind"] == "bank_answer" and event["mark"]]
        self.folder = machine.scratch / f"bank-{machine.boots}"
        self.builds = {name: self.build(name) for name in BUILDS}
        self.check = self.folder / "limit.lua"
        self.check.write_text(CHECK)

    def build(self, name: str) -> Path:
        program = self.folder / name / "bank"
        program.parent.mkdir(parents=True)
        compiler = self.machine.spawn("room", "tickrec-cc", "--server", "gcc", "-O1", "-o", program,
                                      *(f"-D{word}" for word in name.split("-")),
                                      Path(__file__).resolve().with_name("bank.c"))
        assert compiler.wait() == 0, f"{program} was not built"
        return program

    def keep_a_bank_open(self) -> None:
        dice = self.machine.dice("customer")
        while self.machine.under_load():
            bank, fate = Bank(self.machine, self.builds["RECORDED"], self.marks), dice.choice(FATES)
            until_s = min(self.machine.now() + dice.uniform(10, 50), self.machine.plan.size.seconds)
            while self.machine.now() < until_s:
                for _ in range(dice.randint(10, 60)):
                    bank.send(dice.choice((0, 0, 7, 19, 30)))
                    time.sleep(dice.uniform(0, 0.1))
                bank.press()
                if fate == "kill_uplink":
                    bank.kill_uplink()
            bank.close(signal.SIGKILL if fate == "kill_server" else signal.SIGTERM)

    def ask(self, question: str, mark: Event, command: str, *flags: object,
            **context: object) -> Event:
        report, outcome = self.machine.tickrec(command, mark["mark"], *flags)
        got = {key: report[key] for key in NOTED_KEYS if key in report}
        if difference := report.get("first_difference"):
            got["difference"] = [difference["step"], *(
                field[side] for field in difference["fields"] for side in ("original", "patched")
                if field["path"] == "account.balance")]
        self.machine.note("bank_question", question=question, bank=mark["bank"], got=got,
                          press=mark["press"], mark=mark["mark"], **context, **outcome)
        return report

    def somewhere(self) -> list[str]:
        return self.dice.choice(([], ["--workers"]))

    def try_patch(self, mark: Event, build: str, first: int) -> None:
        place = [] if "rebased" in mark else self.somewhere()
        self.ask("patch", mark, "rerun", "--build", self.builds[build], "--from", first,
                 *place, build=build, first_step=first, rebased="rebased" in mark)

    def rebase(self, mark: Event) -> None:
        file = self.folder / "rebased.tickrec"
        moved = self.ask("rebase", mark, "rebase", "--build", self.builds["WIDER"], "-o", file)
        if moved.get("rebased"):
            self.try_patch({**mark, "mark": str(file), "rebased": True}, "WIDER-FIXED",
                           moved["first_step"])
        file.unlink(missing_ok=True)

    def look_into(self, mark: Event) -> None:
        window = self.ask("rerun", mark, "rerun", *self.somewhere())
        if window.get("verdict") != "identical":
            return
        step = self.dice.randrange(max(1, window["first_step"]), window["last_step"])
        self.ask("inspect", mark, "inspect", "account.balance", "--step", step, step=step)
        self.try_patch(mark, self.dice.choice(BUILDS[1:]), step)
        if self.dice.random() < 0.2:
            self.rebase(mark)
        if self.dice.random() < 0.2:
            build = self.dice.choice(("FIXED", "HARMLESS"))
            self.ask("prove", mark, "prove", "--build", self.builds[build], "--check", self.check,
                     "--from", step, *self.somewhere(), build=build, first_step=step)

    def work(self) -> None:
        banks = self.machine.thread(self.keep_a_bank_open)
        while banks.is_alive():
            if self.marks:
                self.look_into(self.dice.choice(self.marks[-self.dice.choice((1, 100)):]))
            time.sleep(0.2)
        for mark in self.marks:
            self.ask("sweep", mark, "rerun")


def start(machine: Machine) -> Thread:
    return machine.thread(lambda: Banker(machine).work())
