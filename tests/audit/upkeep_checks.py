"""Checks of a mark's later life, of upgrades and drains, and of faults that stop short of death."""
from checking import DIFFERS, OK, Cases, about_time, check, covers, met_only_in, unless
from evidence import FIRST_BASE_S, Evidence
from plan import COPIES, NEWS_S, NO_ROOM, ZONES
from record import Event, short_id

STOPS = {"crash": "crashed", "hang": "hung"}
SIGSEGV = 11
CLOCKS_S = 0.5  # How far apart two machines' records may be.


@check
def no_gateway_lists_a_released_mark(evidence: Evidence) -> Cases:
    """Unless something is failing, and the list says that it may be that old (rule 31)."""
    released_s = {short_id(mark): release["t"] for mark, release in evidence.released.items()}
    for listing in evidence["list"] + evidence["pages"]:
        stale_s = listing.get("stale_s", 0) if evidence.may_lack_the_ledger(listing) else 0
        # The last release's gateways confirm nothing, and its commands wait for no ledger.
        is_todays = listing["began"] > evidence.plan.all_upgraded_s()
        as_of_s = listing["began"] - stale_s - (CLOCKS_S if is_todays else NEWS_S)
        marks = set(listing["marks"].split()) - set(() if is_todays else listing["out_of_reach"])
        back = [mark for mark in marks if released_s.get(mark, listing["began"]) < as_of_s]
        yield {**listing, "marks": "..."}, unless(not back, f"{len(back)} are back: {back[:3]}")


@check
def a_released_mark_does_not_open(evidence: Evidence) -> Cases:
    """Unless something is failing, and the re-run says that the ledger did not answer (rule 31)."""
    bin_s = max(map(evidence.plan.upgraded_s, evidence.plan.recorders))
    for attempt in evidence["reopen"]:
        if evidence.released[attempt["mark"]]["t"] + NEWS_S < attempt["began"]:
            is_excused = attempt.get("unconfirmed") and evidence.may_lack_the_ledger(attempt)
            # The last release's command knows of no bin, which starts with the last recorder.
            is_excused = is_excused or bin_s < evidence.released[attempt["mark"]]["t"] and (
                attempt["began"] < evidence.plan.upgraded_s(attempt["machine"]) + CLOCKS_S)
            yield attempt, unless(attempt["code"] not in (OK, DIFFERS) or is_excused, "it re-ran")


@about_time
def a_list_is_whole_or_says_who_is_silent(evidence: Evidence) -> Cases:
    never = {"t": float("inf")}
    lives = [(mark["t"] + NEWS_S, evidence.releasing.get(mark_id, never)["t"] - 1,
              short_id(mark_id)) for mark_id, mark in evidence.saved.items()]
    for listing in evidence["list"] + evidence["pages"]:
        if not listing["silent"]:
            held = {mark for since, until, mark in lives
                    if since < listing["began"] and listing["t"] < until}
            missing = sorted(held - set(listing["marks"].split()))
            yield {**listing, "marks": "..."}, unless(
                not missing, f"{len(missing)} are left out: {missing[:3]}")


@check
@met_only_in("upkeep")
def widening_only_adds(evidence: Evidence) -> Cases:
    reruns = evidence.all_by("rerun", "why")
    whole = [rerun for why in ("mark", "last", "sweep") for rerun in reruns[why]
             if rerun["code"] == OK
             and not evidence.in_outage(rerun["machine"], rerun["began"], rerun["t"])]
    widenings = evidence.all_by("widened", "mark")
    for widened in evidence["widened"]:
        yield widened, unless(covers(widened, evidence.saved[widened["mark"]]), "it is narrower")
    for rerun in whole:
        for widened in widenings[rerun["mark"]]:
            if widened["t"] + NEWS_S < rerun["began"]:
                yield widened, unless(covers(rerun["got"], widened), "a later re-run was narrower")


@check
@met_only_in("upkeep")
def what_the_release_stored_opens_after_the_upgrade(evidence: Evidence) -> Cases:
    """Marks that only the released programs had touched, re-run when none of those is left."""
    upgrades = [fault.at_s for fault in evidence.faults if fault.kind == "upgrade"
                and fault.machines[0] not in evidence.plan.room_machines]
    swept = {rerun["mark"]: rerun for rerun in evidence["rerun"] if rerun["why"] == "sweep"}
    for mark_id, mark in evidence.saved.items():
        if mark["t"] < min(upgrades, default=0) and mark_id not in evidence.releasing:
            rerun = swept.get(mark_id)
            yield mark, unless(rerun and rerun["code"] == OK and covers(rerun["got"], mark),
                               "it did not re-run whole")


@check
@met_only_in("upkeep")
def what_the_release_exported_opens_after_the_upgrade(evidence: Evidence) -> Cases:
    for rerun in evidence.all_by("rerun", "why")["old export"]:
        mark = evidence.saved[rerun["exported"]]
        yield rerun, unless(rerun["code"] == OK and covers(rerun["got"], mark), "it is not whole")


@check
@met_only_in("upkeep")
def a_drained_recorder_is_safe_to_erase(evidence: Evidence) -> Cases:
    for drained in evidence["drained"]:
        short = [mark for mark, holders in drained["elsewhere"].items()
                 if len(evidence.machines(holders)) < COPIES]
        yield {**drained, "elsewhere": "..."}, (unless(drained["code"] == OK, "it never finished")
                                                or unless(not short, f"{short[:3]} still need it"))


@check
@met_only_in("upkeep")
def copies_span_zones(evidence: Evidence) -> Cases:
    if evidence.plan.is_upkeep:
        for answer in evidence["answer"]:
            if "mark" in answer:
                yield answer, unless(len(evidence.zones(answer["holders"])) > 1, "only one zone")
        for mark_id in evidence.saved.keys() & evidence.listed.keys() - evidence.releasing.keys():
            listed = evidence.listed[mark_id]
            yield listed, unless(len(evidence.zones(listed["holders"])) == ZONES, "not in all")


@check
@met_only_in("upkeep")
def a_failed_sync_acknowledges_nothing(evidence: Evidence) -> Cases:
    for failed in evidence["failed_syncs"]:
        for _, answer in evidence.presses_between(failed["began"], failed["ended"]):
            if failed["count"] and answer and "mark" in answer and answer["t"] < failed["ended"]:
                yield answer, unless(failed["address"] not in answer["holders"], "it is a holder")


def has_an_unharmed_uplink(evidence: Evidence, press: Event) -> bool:
    return evidence.rooms[press["session"]]["todays"] and (
        evidence.fates[press["session"]] not in ("kill_uplink", "pause_uplink", "kill_both"))


def may_wait(evidence: Evidence, press: Event) -> bool:
    """For a first base, for the room's own link, or for a recorder with room in its share."""
    at_s = press["t"]
    return (evidence.in_outage(press["machine"], at_s, at_s)
            or at_s < evidence.rooms[press["session"]]["t"] + FIRST_BASE_S
            or evidence.shares_were_full(at_s - 2, at_s + 2)
            or any(fault.kind == "slow_link" and press["machine"] in fault.machines
                   and 0 <= at_s - fault.at_s <= fault.for_s for fault in evidence.faults))


@about_time
def a_failing_recorder_costs_a_press_under_a_second(evidence: Evidence) -> Cases:
    for fault in evidence.faults:
        if fault.machines not in [(recorder,) for recorder in evidence.plan.recorders]:
            continue
        for_s = 0 if fault.kind == "old_disk" else fault.for_s
        for press, answer in evidence.presses_between(fault.at_s, fault.at_s + max(for_s, 2)):
            if answer and has_an_unharmed_uplink(evidence, press) and not may_wait(evidence, press):
                yield answer, unless(answer["ack_us"] <= 10**6, f"slow, with a {fault.kind}")


@about_time
def rooms_start_and_save_marks_with_every_gateway_down(evidence: Evidence) -> Cases:
    for fault in evidence.faults:
        if fault.machines == evidence.plan.gateways:
            back_s = fault.at_s + fault.for_s
            for room in evidence["room"]:
                if fault.at_s < room["t"] < back_s:
                    yield room, unless(room["session"], "it did not start")
            for press, answer in evidence.presses_between(fault.at_s, back_s - 3):
                if answer and has_an_unharmed_uplink(evidence, press):
                    yield answer, unless(answer["t"] < back_s, "it waited for a gateway")


def may_have_been_refused(evidence: Evidence, made_s: float) -> bool:
    """Nobody hears a crash mark's answer, so this asks whether presses were refused when it was
    made, or when the recorders that it waited for came back."""
    back_s = max([made_s] + [fault.at_s + fault.for_s for fault in evidence.faults
                             if len(fault.machines) >= COPIES and fault.at_s < made_s])
    return any(answer.get("refused") in NO_ROOM and -2 <= answer["t"] - back_s <= 5
               for answer in evidence["answer"])


@check
@met_only_in("upkeep")
def a_crash_or_hang_is_marked_and_happens_again(evidence: Evidence) -> Cases:
    for failure in evidence["failure"]:
        mark, stop = failure["mark"] or {}, failure["stop"] or {}
        if not mark and may_have_been_refused(evidence, failure["failed_s"]):
            continue
        signal = SIGSEGV if failure["origin"] == "crash" else None
        marked = mark.get("step") == failure["step"] and mark["signal"] == signal
        again = (stop.get("kind"), stop.get("step")) == (STOPS[failure["origin"]], failure["step"])
        yield failure, (unless(marked and mark["backtrace"], "no mark says where and how")
                        or unless(again and failure["verdict"] == "identical", "not repeated"))


@check
@met_only_in("upkeep")
def a_mark_on_the_last_step_is_saved(evidence: Evidence) -> Cases:
    """A room may stop waiting for the answer, and its uplink then goes on alone."""
    saved = evidence.first_by("saved", "session", "step")
    listed = evidence.first_by("listed", "session", "step")
    refused = {answer["session"] for answer in evidence["answer"]
               if answer.get("refused") in NO_ROOM}
    for fate in evidence["fate"]:
        if fate["fate"] == "last_step" and fate["session"] not in refused:
            key = (fate["session"], fate["step"])
            yield fate, unless(key in saved or key in listed, "there is no such mark")
