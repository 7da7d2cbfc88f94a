"""Runs every check on a record, and also asks whether the run was hard enough to count."""
import collections
import json
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import checks, upkeep_checks, history_checks, review_checks, access_checks  # noqa: E401, F401
import bank_checks
import change_checks
import doubt_checks
import engine_checks
import feature_checks
import outage_checks
from checking import ABOUT_TIME, CHECKS, DIFFERS, OK, ONLY_MET_IN
from evidence import Evidence
from outage_checks import percentile
from record import Event
from rooms import STEPS_PER_S

EXAMPLES = 3


@dataclass
class Verdict:
    cases: dict  # For each check, how many cases it looked at.
    broken: dict  # For each check, its (event, complaint) pairs.
    only_reported: set
    shortfalls: list
    figures: list

    def failed_checks(self) -> set[str]:
        return {name for name, cases in self.broken.items() if cases} - self.only_reported

    def passed(self) -> bool:
        return not self.failed_checks() and not self.shortfalls

    def text(self) -> str:
        lines = [f"{'check':52} {'cases':>7} {'broken':>7}"]
        for name, broken in self.broken.items():
            remark = " (only reported)" if name in self.only_reported else ""
            lines.append(f"{name:52} {self.cases[name]:7} {len(broken):7}{remark}")
            lines += [f"    {complaint}: {json.dumps(event)[:700]}"
                      for event, complaint in broken[:EXAMPLES]]
        lines += self.figures + [f"The run does not count: {text}" for text in self.shortfalls]
        return "\n".join(lines + ["PASSED" if self.passed() else "FAILED"])


def finished_reruns(evidence: Evidence) -> list[Event]:
    return [rerun for rerun in evidence["rerun"] if rerun["code"] in (OK, DIFFERS)]


def rerun_marks(evidence: Evidence, fate: str) -> list[Event]:
    marks = {rerun.get("mark") for rerun in finished_reruns(evidence)} & evidence.saved.keys()
    return [mark for mark in map(evidence.saved.get, marks)
            if evidence.fates.get(mark["session"]) == fate]


def shortfalls(evidence: Evidence, cases: dict[str, int]) -> Iterator[str]:
    plan = evidence.plan
    yield from (f"the audit itself failed: {error['text']}" for error in evidence["audit_error"])
    for machine in set(plan.room_machines) - {event["machine"] for event in evidence["swept"]}:
        yield f"machine {machine} did not finish"
    if len(finished_reruns(evidence)) < plan.size.least_reruns:
        yield f"fewer than {plan.size.least_reruns} re-runs finished"
    if not any(status["evicted_bytes"] for status in evidence["status"]):
        yield "nothing was evicted"
    are_early = {mark["step"] < STEPS_PER_S for mark in rerun_marks(evidence, "marked_heavy")}
    if plan.marked_heavy_machines and are_early != {True, False}:
        yield "40 MB rooms' marks were not re-run both from their first second and from later"
    killed = evidence.first_by("new_uplink_killed", "session")
    if plan.early_kill_machines and not any(
            mark["session"] in killed for mark in rerun_marks(evidence, "kill_new_uplink")):
        yield "no mark was re-run of a room whose uplink was killed as it started"
    boots = evidence.all_by("boot", "machine")
    destroyed = {index for f in evidence.faults if f.kind == "destroy" for index in f.machines}
    for fault in plan.owners_faults():
        for machine in set(fault.machines) - destroyed if fault.kind == "power_loss" else ():
            if not any(abs(boot["t"] - fault.at_s) < 20 for boot in boots[machine][1:]):
                yield f"machine {machine} did not lose power at {fault.at_s} s"
    if plan.is_outage and not outage_checks.was_overloaded(evidence):
        yield "the storm overloaded nothing"
    if plan.is_engines:
        yield from engine_checks.shortfalls(evidence)
    if plan.is_features:
        yield from feature_checks.shortfalls(evidence)
    # Only a long or an upkeep run must meet the cases that are no one run's own.
    owed = (plan.size_name, *[None] * (plan.size_name in ("long", "upkeep")))
    yield from (f"{name} met no case" for name, count in cases.items()
                if not count and ONLY_MET_IN.get(name) in owed)


def figures(evidence: Evidence) -> list[str]:
    def tally(words: Iterable[str]) -> str:
        return ", ".join(f"{count} {word}" for word, count in collections.Counter(words).items())
    finished = finished_reruns(evidence)
    compared = sum(step in evidence.live[got["session"]]
                   for got in (rerun["got"] for rerun in finished if rerun["why"] != "patched")
                   for step in range(got["first_step"], got["last_step"] + 1))
    answers = evidence.first_by("answer", "session", "press").values()
    timed = [steps for steps in evidence["steps"] if steps["session"] in evidence.fates]
    over = [added_us for steps in timed for added_us in steps["over_2ms"]]
    return [
        f"Re-runs finished: {len(finished)} of {len(evidence['rerun'])} "
        f"({tally(rerun['why'] for rerun in finished)}); steps compared: {compared}",
        "Presses: " + tally(f"refused ({answer['refused']})" if "refused" in answer else
                            f"shortened ({answer['shortened']})" if answer["shortened"] else
                            "saved" for answer in answers),
        f"Marks: {tally(mark['origin'] for mark in evidence.saved.values())}; "
        f"{len(evidence.saved.keys() - evidence.releasing.keys())} held to the end",
        f"Rooms: {tally(evidence.fates.values())}",
        f"Steps over 2 ms: {len(over)} of {sum(steps['timed'] for steps in timed)}, "
        f"the worst {max(over, default=0)} us",
        *(f"Added to {len(added_us)} steps of {game}, {shape.split()[1]} MB: median "
          f"{percentile(added_us, 0.5)} us, p99 {percentile(added_us, 0.99)} us"
          for (game, shape), added_us in doubt_checks.added_by_shape(evidence).items()),
        *(bank_checks.figures(evidence) if evidence.plan.is_servers else ()),
        *(feature_checks.figures(evidence) if evidence.plan.is_features else ()),
        *(change_checks.figures(evidence) if evidence.plan.is_changes else ()),
        *(outage_checks.figures(evidence) if evidence.plan.is_outage else ())]


def judge(events: list[Event], timing: bool) -> Verdict:
    """Without `timing`, the promises about time are only reported."""
    evidence = Evidence(events)
    results = {name: list(check(evidence)) for name, check in CHECKS.items()}
    cases = {name: len(result) for name, result in results.items()}
    broken = {name: [case for case in result if case[1]] for name, result in results.items()}
    return Verdict(cases, broken, set() if timing else ABOUT_TIME,
                   list(shortfalls(evidence, cases)), figures(evidence))
