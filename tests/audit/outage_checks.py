"""Checks of rules 17 to 19: life with no gateway, the end of an overload, and age."""
import statistics
from collections.abc import Iterable

from checking import OK, Cases, about_time, check, met_only_in, unless
from evidence import FIRST_BASE_S, Evidence
from plan import COPIES, FLEET_PORTS, RECORDERS, Fault
from record import Event
from upkeep_checks import has_an_unharmed_uplink

SLOWER = 1.25
COMMANDS = ("rerun", "show", "marks")
BACK_S = 3  # For a recorder to start again.
PATIENT_S = 5  # A re-run of a light room that takes longer has waited for something.
MORE_CONNECTIONS = 50  # Under 1% of the commands that come and go meanwhile.


def gateway_outages(evidence: Evidence) -> list[Fault]:
    return [fault for fault in evidence.faults if evidence.plan.is_outage
            and fault.machines == evidence.plan.gateways and fault.kind in ("pause", "wipe")]


def without_gateways(evidence: Evidence, events: Iterable[Event]) -> list[Event]:
    """Those that began while no gateway ran, and met at least three machines with recorders."""
    def meets(event: Event, fault: Fault, more_s: float) -> bool:
        return fault.at_s < event["t"] and event["began"] < fault.at_s + fault.for_s + more_s
    blackouts = [fault for fault in evidence.faults if len(fault.machines) > COPIES
                 and fault.machines[0] in evidence.plan.recorders]
    outages = gateway_outages(evidence)
    return [event for event in events
            if any(0 < event["began"] - fault.at_s < fault.for_s for fault in outages)
            and not any(meets(event, fault, BACK_S) for fault in blackouts)]


def probes_without_gateways(evidence: Evidence) -> list[Event]:
    return without_gateways(evidence, filter(evidence.was_held_throughout, evidence["rerun"]))


@check
@met_only_in("outage")
def marks_rerun_with_every_gateway_down(evidence: Evidence) -> Cases:
    for rerun in probes_without_gateways(evidence):
        got = rerun["got"]
        departure = "crashed" if evidence.ends_in_its_fatal_step(got) else "differs"
        yield rerun, unless(rerun["code"] == OK or rerun["why"] == "patched"
                            and got.get("verdict") == departure, "it could not be opened")


@about_time
@met_only_in("outage")
def a_rerun_waits_for_no_gateway(evidence: Evidence) -> Cases:
    for rerun in probes_without_gateways(evidence):
        if rerun["why"] == "probe":
            yield rerun, unless(rerun["t"] - rerun["began"] < PATIENT_S, "it waited")


@check
@met_only_in("outage")
def a_mark_saved_with_no_gateway_reruns_before_one_is_back(evidence: Evidence) -> Cases:
    outages = gateway_outages(evidence)
    for rerun in probes_without_gateways(evidence):
        if evidence.saved[rerun["mark"]]["t"] > outages[0].at_s and rerun["why"] == "probe":
            yield rerun, unless(rerun["code"] == OK, "it could not be opened")


@check
@met_only_in("outage")
def a_mark_that_repair_moved_reruns_with_no_gateway(evidence: Evidence) -> Cases:
    """While every machine that acknowledged it is down."""
    holders = {answer["mark"]: evidence.machines(answer["holders"])
               for answer in evidence["answer"] if "mark" in answer}
    for rerun in probes_without_gateways(evidence):
        down = {machine for fault in evidence.faults for machine in fault.machines
                if fault.kind in ("crash", "wipe")
                and fault.at_s < rerun["began"] and rerun["t"] < fault.at_s + fault.for_s}
        if rerun["why"] == "probe" and holders.get(rerun["mark"], {None}) <= down:
            yield rerun, unless(rerun["code"] == OK, "it could not be opened")


@check
@met_only_in("outage")
def a_released_mark_is_called_that_with_no_gateway(evidence: Evidence) -> Cases:
    for attempt in without_gateways(evidence, evidence["reopen"]):
        down = sum(map(evidence.plan.recorders_struck,
                       evidence.faults_between(attempt["began"], attempt["t"])))
        is_excused = attempt.get("unconfirmed") and down > 1  # Five keepers need four.
        yield attempt, unless("was released by" in attempt.get("error", "") or is_excused,
                              "it is not")


def percentile(values: list[float], part: float) -> float:
    return sorted(values)[int(part * (len(values) - 1) + 0.5)]


def before_and_after(evidence: Evidence, command: str) -> list[list[float]]:
    """How long it took in each timed span. A failure took for ever."""
    if command == "press":
        return [[answer["ack_us"] / 1e6 if answer and "mark" in answer else float("inf")
                 for press, answer in evidence.presses_between(*span)
                 if evidence.fates[press["session"]] in ("plain", "kill_room", "flood")
                 and has_an_unharmed_uplink(evidence, press) and answer
                 and press["t"] > evidence.rooms[press["session"]]["t"] + FIRST_BASE_S]
                for span in evidence.plan.timed_spans_s()]
    return [[float("inf") if timed["code"] else timed["t"] - timed["began"]
             for timed in evidence["timed"]
             if timed["command"] == command and first_s <= timed["began"] < last_s]
            for first_s, last_s in evidence.plan.timed_spans_s()]


def comparisons(evidence: Evidence, commands: Iterable[str], before_part: float,
                after_part: float) -> Cases:
    """A computer that has become busier, as the control shows, may slow each by as much."""
    control = before_and_after(evidence, "control") if evidence.plan.is_outage else [[]]
    for command in commands if all(control) else ():
        before, after = before_and_after(evidence, command)
        if before and after:
            busier = max(1, percentile(control[1], after_part) / percentile(control[0], after_part))
            figures = {"command": command, "before_s": percentile(before, before_part),
                       "after_s": percentile(after, after_part), "busier": busier}
            yield figures, (unless(max(after) < float("inf"), "it failed") or unless(
                figures["after_s"] <= SLOWER * busier * figures["before_s"], "it is slower"))


@about_time
@met_only_in("outage")
def an_overload_ends_with_its_cause(evidence: Evidence) -> Cases:
    """The p99 of 200 times is their third worst, which chance would put over the limit. So 19 in 20
    must be within it, and the figures give the p99."""
    return comparisons(evidence, (*COMMANDS, "press"), 0.99, 0.95)


@about_time
@met_only_in("outage")
def commands_are_no_slower_after_thousands_of_releases(evidence: Evidence) -> Cases:
    return comparisons(evidence, COMMANDS, 0.5, 0.5)


@about_time
@met_only_in("outage")
def an_overload_orders_no_copy(evidence: Evidence) -> Cases:
    """From the storm until the wipe, no recorder is away for as long as repair waits."""
    if not evidence.plan.is_outage:
        return
    storm_s, wipe_s = (evidence.plan.fault(kind).at_s for kind in ("storm", "wipe"))
    before = max((status["copied_holds"] for status in evidence["status"]
                  if status["t"] <= storm_s), default=0)
    for status in evidence["status"]:
        if storm_s < status["t"] < wipe_s:
            yield status, unless(status["copied_holds"] <= before, "holds were copied")


def footprints_in(events: list[Event], span_s: tuple[float, float]) -> list[Event]:
    return [event for event in events if span_s[0] <= event["t"] < span_s[1]]


@check
@met_only_in("outage")
def servers_keep_no_connections_of_callers_that_have_gone(evidence: Evidence) -> Cases:
    for role, taken in evidence.all_by("footprint", "role").items():
        before, after = (footprints_in(taken, span) for span in evidence.plan.timed_spans_s())
        most = max((each["connections"] for each in before), default=None)
        for each in after if most is not None and role != "uplink" else ():
            yield each, unless(each["connections"] <= most + MORE_CONNECTIONS, f"{most} before")


@about_time
@met_only_in("outage")
def a_room_calls_under_half_the_fleet(evidence: Evidence) -> Cases:
    """While nothing fails. The share is the audit's own: rule 19 gives none."""
    for span in evidence.plan.timed_spans_s() if evidence.plan.is_outage else ():
        for each in footprints_in(evidence.all_by("footprint", "role")["uplink"], span):
            yield each, unless(2 * each["peers"] < RECORDERS * len(FLEET_PORTS), "it calls more")


@check
@met_only_in("outage")
def a_crash_in_an_outage_outlives_its_uplink(evidence: Evidence) -> Cases:
    """Its marks are then held to the same promises as any."""
    for room in evidence["stranded"]:
        if room["uplink_was_gone"] and not room["answered"]:
            steps = {origin: step for origin, (_, step) in room["marks"].items()}
            yield room, unless(steps == {"press": room["pressed"], "crash": room["crashed"]},
                               "its press or its crash has no mark")


def was_overloaded(evidence: Evidence) -> bool:
    """Whether the storm made a list ten times as slow."""
    storm = [timed["t"] - timed["began"] for timed in evidence.all_by("timed", "command")["storm"]]
    before = before_and_after(evidence, "marks")[0]
    return bool(storm and before) and statistics.median(storm) > 10 * statistics.median(before)


def figures(evidence: Evidence) -> list[str]:
    def p99s(command: str) -> str:
        return " and ".join(f"{1000 * percentile(times, 0.99):.0f}" if times else "none"
                            for times in before_and_after(evidence, command))

    def heaps(role: str) -> str:
        taken = evidence.all_by("footprint", "role")[role]
        most_kb = [max((each["heap_kb"] for each in footprints_in(taken, span)), default=0)
                   for span in evidence.plan.timed_spans_s()]
        return " and ".join(str(kb // 1000) for kb in most_kb)
    alone = [rerun["t"] - rerun["began"] for rerun in probes_without_gateways(evidence)
             if rerun["why"] == "probe"] or [0]
    return ["Before the storm and 30 s after it, p99 in ms: " + ", ".join(
                f"{command} {p99s(command)}" for command in (*COMMANDS, "press", "control")),
            "The largest heap then, in MB: " + ", ".join(
                f"{role} {heaps(role)}" for role in ("recorder", "gateway", "uplink")),
            f"A re-run with no gateway, p99: {1000 * percentile(alone, 0.99):.0f} ms"]
