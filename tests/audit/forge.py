"""Shows that the judge passes honest records, and that each check can fail."""
import copy
from collections.abc import Iterator

from checking import CHECKS
from forgeries import FORGERIES, HONEST, RECORDS
from judge import Verdict, judge
from plan import Plan
from record import Event


def verdict_on(events: dict[str, Event]) -> Verdict:
    record = [{"kind": name, "machine": 8, "t": 20, **event} for name, event in events.items()]
    return judge(record, timing=True)


def failed_checks(events: dict[str, Event]) -> set[str]:
    return verdict_on(events).failed_checks()


def is_too_few_reruns(finished: int) -> bool:
    """In a long run that also has one re-run that did not finish."""
    others = {name: event for name, event in HONEST.items() if event.get("kind") != "rerun"}
    reruns = {str(number): HONEST["fresh"] for number in range(finished)}
    verdict = verdict_on({**others, **reruns, "across": HONEST["across"]})
    return any("re-runs finished" in text for text in verdict.shortfalls)


def excuses_a_revoked_token(size_name: str, revoked_s: float, now_s: float) -> bool:
    plan = Plan(size_name, machines=12, seed=1)
    return plan.may_not_have_heard(plan.gateways[0], revoked_s, now_s)


def faults_of_the_checks() -> Iterator[str]:
    if excuses_a_revoked_token("outage", revoked_s=39, now_s=48):
        yield "the storm excuses a revoked token, though it takes no recorder away"
    if not excuses_a_revoked_token("upkeep", revoked_s=200, now_s=212):
        yield "a gateway must know of a revocation that its only recorder missed"
    if not is_too_few_reruns(9_999) or is_too_few_reruns(10_000):
        yield "a long run does not count from exactly 10,000 re-runs on"
    for honest, _ in RECORDS:
        yield from (f"{name} fails on an honest record" for name in failed_checks(honest))
    for name in CHECKS.keys() - {name for _, name, _, _ in FORGERIES}:
        yield f"{name} has no lie to catch"
    for honest, name, target, change in FORGERIES:
        forged = copy.deepcopy(honest)
        if change is None:
            del forged[target]
        else:
            forged[target].update(change)
        if name not in failed_checks(forged):
            yield f"{name} misses the change {change} to {target}"
