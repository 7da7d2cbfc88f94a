"""Checks of what is kept beyond a mark's window: follow-up holds, and the order of eviction."""
from checking import OK, Cases, about_time, check, met_only_in, reran_all, unless
from evidence import EARLY_S, FIRST_BASE_S, Evidence
from plan import NEWS_S
from record import Event

AFTERMATH_STEPS, AFTERMATH_S = 300, 10
LIVE_S = 40
UNHARMED = ("plain", "flood")
COPIES_HISTORY = ("retire", "wipe", "destroy", "old_disk", "corrupt")
OLDER_S = 10  # A session's pieces reach its recorders at different times.


@check
def a_follow_up_hold_that_is_shown_reruns(evidence: Evidence) -> Cases:
    """At the end, when eviction has long since passed over its session."""
    for rerun in evidence.all_by("rerun", "why")["hold"]:
        lost = evidence.lost_steps.get(rerun["session"], -1)
        if not rerun["first_step"] < lost <= rerun["last_step"]:
            is_whole = rerun["code"] == OK and reran_all(evidence, rerun["got"], rerun)
            yield rerun, unless(is_whole, "its steps are not there")


@about_time
@met_only_in("long")
def a_calm_mark_gets_its_aftermath(evidence: Evidence) -> Cases:
    teams = evidence.first_by("team", "session")
    over_quota_s = [answer["t"] for answer in evidence["answer"]
                    if answer.get("refused") == "over_quota" and answer["session"] not in teams]
    for shown in evidence["holds"]:
        mark = evidence.saved[shown["mark"]]
        span = (mark["t"] - 2, mark["t"] + AFTERMATH_S + NEWS_S)
        if evidence.in_outage(mark["machine"], *span) or evidence.shares_were_full(*span):
            continue
        if any(span[0] <= at_s <= span[1] for at_s in over_quota_s):
            continue
        last = min(mark["step"] + AFTERMATH_STEPS, max(evidence.live[mark["session"]], default=0))
        if (mark["origin"] == "press" and evidence.fates.get(mark["session"]) in UNHARMED
                and last > mark["step"]):
            yield shown, unless(any(purpose == "aftermath" and last <= its_last
                                    for purpose, _, its_last in shown["holds"]),
                                f"nothing holds steps {mark['step']} to {last}")


@about_time
@met_only_in("long")
def a_live_rooms_last_40_s_are_kept(evidence: Evidence) -> Cases:
    printed = evidence.all_by("steps", "session")
    for rerun in evidence.all_by("rerun", "why")["steps"]:
        session = rerun["session"]
        if evidence.fates.get(session) not in UNHARMED:
            continue
        began_s = evidence.rooms[session]["t"]
        was_sent = began_s + FIRST_BASE_S + NEWS_S < rerun["began"] and any(
            rerun["last_step"] < steps["first_step"] and steps["t"] + NEWS_S < rerun["began"]
            for steps in printed[session])
        is_recent = rerun["t"] < min(printed[session][-1]["t"], began_s + LIVE_S)
        if was_sent and is_recent and not evidence.in_outage(rerun["machine"], began_s, rerun["t"]):
            yield rerun, unless(rerun["code"] == OK, "they did not re-run")


def plain_fillers(evidence: Evidence) -> dict[str, Event]:
    """Sessions of one base that nothing held, and that were sent as soon as they were played."""
    marked = {event["session"] for event in evidence["mark_command"] + evidence["answer"]}
    return {session: room for session, room in evidence.rooms.items()
            if "--unique-percent 100" in room.get("flags", "") and session not in marked
            and not evidence.in_outage(room["machine"], room["t"], room["t"] + NEWS_S)}


def may_be_a_late_copy(evidence: Evidence, room: Event, evicted: Event, had_it: bool) -> bool:
    """Repair can bring old history to a recorder that has already evicted newer. One that `had_it`
    from the start needs no copy, unless the fault was its own."""
    return any(fault.kind in COPIES_HISTORY and fault.machines[0] in evidence.plan.recorders
               and room["t"] < fault.at_s + fault.for_s and fault.at_s - EARLY_S < evicted["t"]
               and (not had_it or evicted["machine"] in fault.machines)
               for fault in evidence.faults)


@about_time
def the_oldest_history_is_evicted_first(evidence: Evidence) -> Cases:
    """Between two starts of one recorder."""
    fillers = plain_fillers(evidence)
    first_copies = {(placed["session"], machine) for placed in evidence["placed"]
                    for machine in evidence.machines(placed["recorders"])}
    for evictions in evidence.all_by("evicted", "machine", "recorder").values():
        newest_s = float("-inf")
        for evicted in evictions:
            if room := fillers.get(evicted["session"]):
                newest_s = max(newest_s, room["t"])
                copy = (evicted["session"], evicted["machine"])
                had_it = copy in first_copies and not evidence.plan.has_two_recorders(copy[1])
                first_copies.discard(copy)
                if not may_be_a_late_copy(evidence, room, evicted, had_it):
                    yield evicted, unless(newest_s < room["t"] + OLDER_S,
                                          f"of {room['t']} s, it outlived one of {newest_s} s")
