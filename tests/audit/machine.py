"""What every role needs of its machine: the clock, the record, and ways to start programs."""
import json
import os
import random
import subprocess
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

from plan import COPIES, GATEWAY_PORT, RECORDER_PORT, STORE_COPIES, Plan
from record import Event, Record, short_id

PATIENCE_S = 120  # Only ends what has hung.


def stale_s(listing: Event) -> float:
    """For how long before it was asked for a list says that it may lack changes."""
    stale_ms = listing.get("ledger", {"stale_ms": 0})["stale_ms"]
    return float("inf") if stale_ms is None else stale_ms / 1000


def cold_copies(mark: Event) -> int:
    return STORE_COPIES * len(mark.get("cold_stores", []))


def doubts_in(answer: object) -> list[str]:
    """Why each report in this answer is inconclusive. A batch or a proof has them inside."""
    if isinstance(answer, dict):
        own = [f"{answer.get('doubt')}: {answer.get('reason') or answer.get('summary')}"]
        return own * (answer.get("verdict") == "inconclusive") + doubts_in(list(answer.values()))
    parts = answer if isinstance(answer, list) else []
    return [doubt for part in parts for doubt in doubts_in(part)]


def noting_doubts(text: str, outcome: Event) -> tuple[Event, Event]:
    """Gives the answer that this JSON is, and the outcome with its reasons, if it has any."""
    answer = json.loads(text or "{}")
    doubts = doubts_in(answer) if "inconclusive" in text else []
    return answer, {**outcome, "doubts": doubts} if doubts else outcome


class Machine:
    def __init__(self, plan: Plan, hosts: list[str], index: int, start_unix_s: float,
                 credentials: Path, programs: Path, released: Path, data: Path,
                 records: Path) -> None:
        self.plan, self.index, self.host = plan, index, hosts[index]
        self.start_unix_s, self.credentials = start_unix_s, credentials
        self.todays, self.released, self.data = programs, released, data
        self.gateways = [f"{hosts[gateway]}:{GATEWAY_PORT}" for gateway in plan.gateways]
        self.seeds = [f"{hosts[recorder]}:{RECORDER_PORT}" for recorder in plan.recorders]
        data.mkdir(parents=True, exist_ok=True)
        self.scratch = records / f"scratch-{index}"  # Not on the disk that fails.
        self.scratch.mkdir(parents=True, exist_ok=True)
        self.log = open(records / f"programs-{index}.log", "ab")
        self.record = Record(records, index, self.now)
        self.note = self.record.note
        self.boots = sum(event["kind"] == "boot" for event in self.record.earlier)
        self.on_loopback = self.host.startswith("127.")
        self.booted_s = self.note("boot", plan=vars(plan), loopback=self.on_loopback,
                                  hosts=hosts)["t"]
        self.programs = programs if self.now() >= plan.upgraded_s(index) else released

    def upgrade(self) -> None:
        self.programs = self.todays

    def is_upgraded(self) -> bool:
        return self.programs is self.todays

    def now(self) -> float:
        return time.time() - self.start_unix_s

    def sleep_until(self, second: float) -> None:
        time.sleep(max(0, second - self.now()))

    def under_load(self) -> bool:
        return self.now() < self.plan.size.seconds

    def dice(self, purpose: str) -> random.Random:
        return random.Random(f"{self.plan.seed} {self.index} {self.boots} {purpose}")

    def thread(self, work: Callable[..., object], *arguments: object) -> threading.Thread:
        """A failure of the audit's own code goes in the record, and fails the run."""
        def guarded() -> None:
            try:
                work(*arguments)
            except Exception:
                self.note("audit_error", text=traceback.format_exc())
        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def environment(self, role: str, programs: Path) -> dict[str, str]:
        """A room's uplink must come from the same package as its server."""
        return {"PATH": f"{programs / 'bin'}:{os.environ['PATH']}", "HOME": str(self.data),
                "TICKREC_CONFIG": str(self.credentials / f"{role}.toml"),
                "TICKREC_GATEWAYS": ",".join(self.gateways),
                "TICKREC_RECORDERS": ",".join(self.seeds),
                "TICKREC_MACHINE": f"machine-{self.index}",
                "TICKREC_PROGRAM": str(programs / "bin/tickrec")}

    def spawn(self, role: str, program: str, *arguments: object, programs: Path | None = None,
              variables: dict[str, str] | None = None, **options: Any) -> subprocess.Popen[str]:
        programs = programs or self.programs
        words = [str(word) for word in (programs / "bin" / program, *arguments)]
        options = {"stdin": subprocess.DEVNULL, "stdout": self.log, "stderr": self.log, **options}
        environment = {**self.environment(role, programs), **(variables or {})}
        return subprocess.Popen(words, env=environment, text=True, **options)

    def tickrec(self, *arguments: object, cwd: Path | None = None) -> tuple[Event, Event]:
        """Runs a command. Gives what it printed, and its `outcome` for the record."""
        began = round(self.now(), 3)
        process = self.spawn("operator", "tickrec", *arguments, "--json", cwd=cwd,
                             stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        try:
            output, errors = process.communicate(timeout=PATIENCE_S)
        except subprocess.TimeoutExpired:
            process.kill()
            output, errors = process.communicate()
        outcome = {"began": began, "code": process.returncode}
        if process.returncode:
            outcome["error"] = errors.strip()[-400:]
        if "The ledger did not answer" in errors:
            outcome["unconfirmed"] = True
        return noting_doubts(output, outcome)

    def mint(self, role: str, *flags: str, folder: Path | None = None) -> Event:
        """Gives a new token and its id."""
        return self.tickrec("token", f"some-{role}", "--role", role, *flags,
                            "--dir", folder or self.credentials)[0]

    def note_list(self, kind: str, marks: list[Event], **fields: object) -> None:
        """A mark with too few holders is not held, whatever the gateway calls it."""
        copies = [len({holder["machine"] for holder in mark["holders"]}) + cold_copies(mark)
                  for mark in marks]
        not_held = {short_id(mark["id"]): count for mark, count in zip(marks, copies)
                    if mark["state"] != "held" or count < COPIES}
        self.note(kind, marks=" ".join(short_id(mark["id"]) for mark in marks), not_held=not_held,
                  out_of_reach=[short_id(mark["id"]) for mark in marks
                                if mark["state"] == "unreachable"],
                  cold=" ".join(short_id(mark["id"]) for mark in marks if cold_copies(mark)
                                and len(mark["holders"]) < COPIES), **fields)
