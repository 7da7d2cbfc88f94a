"""One check for each of the main promises, and those about presses, shares and screenshots."""
import collections
import statistics
from collections.abc import Callable

from checking import (COULD_NOT_RUN, DIFFERS, OK, REFUSED, Cases, about_time, check, covers,
                      met_only_in, reran_all, unless)
from evidence import EARLY_S, FULL, Evidence
from plan import COPIES, NO_ROOM, REPAIR_S, TICK_LIMIT_US
from record import UNHASHED, Event, short_id, unpack_hashes

# A flooder may be refused once no three machines are under 65%, so with two of four empty.
LEAST_FILL = {**dict.fromkeys(NO_ROOM, FULL), "flooding": 0.65 / 2}
BURST = 10


def mismatch(got: Event, live: dict[int, str], fatal_step: int | None) -> str | None:
    """Steps past the end of `live` are those that a killed room had no time to print."""
    steps, hashes = range(got["first_step"], got["last_step"] + 1), unpack_hashes(got["hashes"])
    if got.get("stop_step") != (fatal_step if fatal_step in steps else None):
        return f"the live room's game stopped in step {fatal_step}"
    if len(hashes) != len(steps) - (fatal_step == got["last_step"]):
        return f"{len(hashes)} hashes for {len(steps)} steps"
    for step, value in zip(steps, hashes):
        if live.get(step, UNHASHED) not in (value, UNHASHED):
            return f"step {step} hashed to {live[step]} in the live room"
    finished = "stop_step" not in got
    return unless(not finished or got.get("full_hash", hashes[-1]) == hashes[-1],
                  "the hash from scratch is another")


@check
def reruns_equal_the_live_room(evidence: Evidence) -> Cases:
    for rerun in evidence["rerun"]:
        got = rerun["got"]
        if rerun["code"] not in (OK, DIFFERS, COULD_NOT_RUN, REFUSED):
            yield rerun, "the command crashed or hung"
        elif rerun["why"] != "patched" and rerun["code"] in (OK, DIFFERS):
            yield rerun, (unless(got["verdict"] == "identical", "not identical")
                          or mismatch(got, evidence.live[got["session"]],
                                      evidence.fatal_steps.get(got["session"])))


@check
def unhashed_steps_are_labelled(evidence: Evidence) -> Cases:
    for rerun in evidence["rerun"]:
        if rerun["code"] == OK:
            got, live = rerun["got"], evidence.live[rerun["got"]["session"]]
            unhashed = {step for step in range(got["first_step"], got["last_step"] + 1)
                        if live.get(step) == UNHASHED and step != got.get("stop_step")}
            labelled = {step for first, last in got.get("unverified_steps", [])
                        for step in range(first, last + 1)}
            yield rerun, unless(unhashed <= labelled, f"the room did not hash {sorted(unhashed)}")


@check
def marks_rerun_all_that_was_acknowledged(evidence: Evidence) -> Cases:
    for rerun in filter(evidence.was_held_throughout, evidence["rerun"]):
        mark, got = evidence.saved[rerun["mark"]], rerun["got"]
        if rerun["code"] == COULD_NOT_RUN:
            denied = any(words in rerun["error"] for words in ("there is no", "was released"))
            yield rerun, unless(not denied, "a held mark was said not to exist")
        elif rerun["code"] in (OK, DIFFERS):
            live, steps = evidence.live[mark["session"]], (mark["first_step"], mark["last_step"])
            hashed = UNHASHED not in map(live.get, range(steps[0], steps[1] + 1))
            yield rerun, (unless(reran_all(evidence, got, mark), f"steps {steps} were acknowledged")
                          or unless(hashed, "it has a step that the room did not hash"))
        else:
            yield rerun, "a held mark was refused"


@check
def marks_outlive_faults_and_eviction(evidence: Evidence) -> Cases:
    swept = {rerun["mark"]: rerun for rerun in evidence["rerun"] if rerun["why"] == "sweep"}
    for mark_id, mark in evidence.saved.items():
        if mark_id not in evidence.releasing:
            rerun = swept.get(mark_id)
            yield rerun or mark, unless(rerun and rerun["code"] == OK, "no re-run at the end")


@check
def marks_have_three_copies(evidence: Evidence) -> Cases:
    def is_enough(mark: Event) -> bool:
        return len(evidence.machines(mark["holders"])) + mark.get("cold_copies", 0) >= COPIES
    for answer in evidence["answer"]:
        if "mark" in answer:
            yield answer, unless(is_enough(answer), "too few when saved")
    for mark_id in evidence.saved.keys() - evidence.releasing.keys():
        listed = evidence.listed.get(mark_id)
        enough = listed and listed["state"] == "held" and is_enough(listed)
        yield listed or evidence.saved[mark_id], unless(enough, "too few at the end")


@about_time
def marks_open_whenever_a_copy_is_in_reach(evidence: Evidence) -> Cases:
    for event in filter(evidence.was_held_throughout, evidence["rerun"] + evidence["export"]):
        if not evidence.in_outage(event["machine"], event["began"], event["t"]):
            is_partial = (event["code"] == REFUSED and event.get("is_written")
                          and evidence.may_miss_a_recorder(event))
            is_right = (event["code"] in (OK, DIFFERS) or is_partial
                        or evidence.was_too_old_to_open(event))
            yield event, unless(is_right, "it could not be opened")


def unrepaired(evidence: Evidence, listing: Event, lost_s: float) -> list[str]:
    """A mark from before the loss must be held. A later one may still be making follow-up holds,
    which are not promised, so its acknowledged window need only have three holders."""
    older = {mark for earlier in evidence["list"] if earlier["t"] <= lost_s + EARLY_S
             for mark in earlier["marks"].split()}
    marks, listed = older & listing["not_held"].keys(), set(listing["marks"].split())
    for mark_id, saved in evidence.saved.items():
        mark = short_id(mark_id)
        if evidence.was_held_throughout({**listing, "mark": mark_id}):
            if saved["t"] <= lost_s + EARLY_S:
                is_whole = mark not in listing["not_held"]
            else:
                is_whole = listing["not_held"].get(mark, COPIES) >= COPIES
            if mark not in listed or not is_whole:
                marks.add(mark)
    return sorted(marks)


@about_time
@met_only_in("long")
def copies_are_made_again_within_a_minute(evidence: Evidence) -> Cases:
    for fault in evidence.faults:
        if fault.kind == "destroy":
            # A gateway needs a few seconds to notice, and until then it counts nothing as short.
            after = [listing for listing in evidence["list"] if fault.at_s + 10 < listing["began"]
                     and listing["t"] <= fault.at_s + REPAIR_S]
            if after:
                left = min((unrepaired(evidence, each, fault.at_s) for each in after), key=len)
                yield {**after[-1], "marks": "..."}, unless(not left, f"{left} are still short")


@check
def presses_get_one_answer(evidence: Evidence) -> Cases:
    answers = evidence.all_by("answer", "session", "press")
    awaited = evidence.first_by("answers_awaited", "session")
    for press in evidence["press"]:
        own = answers.get((press["session"], press["press"]), [])
        outcomes = {(answer.get("mark"), answer.get("refused")) for answer in own}
        if own or press["session"] in awaited:
            yield press, unless(len(outcomes) == 1, f"it was answered with {outcomes}")


@check
def a_press_is_one_mark_of_what_was_asked(evidence: Evidence) -> Cases:
    presses = evidence.first_by("press", "session", "press")
    pressed = evidence.first_by("pressed", "session", "press")
    for key, answer in evidence.first_by("answer", "session", "press").items():
        if "mark" in answer and key in pressed:
            step = pressed[key]["step"]
            asked = {"first_step": max(0, step - presses[key]["lead_steps"]), "last_step": step}
            told = answer["shortened"] and answer["text"]
            yield answer, unless(answer["step"] == step and (told or covers(answer, asked)),
                                 f"{asked} was asked for")
    at_step = evidence.all_by("pressed", "session", "step")
    for key, marks in evidence.all_by("listed", "session", "step").items():
        made = [mark for mark in marks if mark["origin"] == "press"]
        if key in at_step:
            yield marks[0], unless(len(made) <= len(at_step[key]), "more marks than presses")


@check
def answers_fall_short_only_for_stated_reasons(evidence: Evidence) -> Cases:
    """No window here is long enough to be evicted, and recorders out of reach are no reason."""
    of_teams = ["over_quota"] * evidence.plan.is_features
    for answer in evidence["answer"]:
        if reason := answer.get("refused") or answer["shortened"]:
            yield answer, unless(reason in ("gap", "unhashed", *NO_ROOM, "flooding", *of_teams)
                                 and answer["text"], "not a reason that applies")


@check
def reruns_across_a_gap_are_refused(evidence: Evidence) -> Cases:
    for rerun in evidence["rerun"]:
        steps = rerun["got"] if "session" in rerun["got"] else rerun
        lost = evidence.lost_steps.get(steps.get("session"))
        if lost is not None and steps["first_step"] < lost <= steps["last_step"]:
            yield rerun, unless(rerun["code"] in (REFUSED, COULD_NOT_RUN), f"{lost} was lost")


@check
def only_a_gap_is_called_one(evidence: Evidence) -> Cases:
    """Not steps that were evicted or have yet to arrive, as 9acff06 had it."""
    for rerun in evidence.all_by("rerun", "why")["steps"]:
        is_todays = evidence.plan.upgraded_s(rerun["machine"]) + EARLY_S < rerun["t"]
        if rerun["code"] == REFUSED and is_todays:
            has_one = "--lose-log-at" in evidence.rooms[rerun["session"]]["flags"]
            yield rerun, unless(has_one or "has a gap" not in rerun["error"], "nothing was dropped")


@check
def faults_make_no_gap(evidence: Evidence) -> Cases:
    """Only the rooms that were told to lose a step may have a gap, and only that one."""
    for answer in evidence["answer"]:
        is_gap = "gap" in (answer.get("shortened"), answer.get("refused"))
        yield answer, unless(not is_gap or answer["session"] in evidence.lost_steps, "a gap")
    for uploads in evidence["uploads"]:
        lost = evidence.lost_steps.get(uploads["session"])
        gaps = {(drop["first_step"], drop["last_step"])
                for drop in uploads.get("drops", []) if drop["kind"] == "log_steps"}
        yield uploads, unless(gaps <= {(lost, lost)}, f"steps {gaps} were not logged")


@check
def patches_are_reported_at_their_first_step(evidence: Evidence) -> Cases:
    for rerun in evidence["rerun"]:
        if rerun["why"] == "patched" and rerun["code"] in (OK, DIFFERS):
            step, got = rerun["changed_step"], rerun["got"]
            expected = (OK, "identical", None) if step is None else (DIFFERS, "differs", step)
            if evidence.ends_in_its_fatal_step(got):  # No planted patch mends that.
                expected = (DIFFERS, "crashed", None if step == got["last_step"] else step)
            reported = (rerun["code"], got["verdict"], got.get("first_difference"))
            yield rerun, unless(reported == expected, f"{expected} is right")


@check
@met_only_in("long")
def a_full_share_refuses_clearly(evidence: Evidence) -> Cases:
    for answer in evidence["answer"]:
        if answer.get("refused") in ("share_full", "flooding"):
            clear = "full" in answer["text"] and "release" in answer["text"]
            yield answer, unless(clear, "it does not say what happened and what to do")


@about_time
@met_only_in("long")
def a_share_with_room_refuses_nothing(evidence: Evidence) -> Cases:
    """The uplink decides this, so a room of the released version is left out."""
    for answer in evidence["answer"]:
        least = LEAST_FILL.get(answer.get("refused"))
        if least and evidence.rooms[answer["session"]]["todays"]:
            asked_s = answer["t"] - answer["ack_us"] / 1e6
            fullest = evidence.fullest_share(asked_s - 2, answer["t"] + 2)
            if fullest is not None:
                fullest /= evidence.part_of_the_shares(asked_s)
                yield answer, unless(fullest >= least, f"marks filled {fullest:.0%} of the shares")
        if answer.get("refused") == "flooding":
            yield answer, unless(answer["press"] > BURST, "it had hardly pressed")


@check
def recorders_stay_in_budget(evidence: Evidence) -> Cases:
    for disk in evidence["disk"]:
        yield disk, unless(disk["peak_bytes"] <= evidence.plan.size.budget_mb * 10**6, "over")


@check
def releases_last(evidence: Evidence) -> Cases:
    for release in evidence["release"]:
        if release["code"] == OK:
            state = evidence.listed.get(release["mark"], {"state": "released"})["state"]
            yield release, unless(state == "released", f"at the end it is {state}")


@check
def edits_last(evidence: Evidence) -> Cases:
    """An edit that failed, or whose answer was lost, may count or not."""
    done = {edit["ticket"] for edit in evidence["edit"] if edit["code"] == OK}
    for mark_id, edits in evidence.all_by("editing", "mark").items():
        tickets, listed = [edit["ticket"] for edit in edits], evidence.listed.get(mark_id)
        last_done = [ticket for ticket in tickets if ticket in done][-1:]
        if last_done and listed and mark_id not in evidence.releasing:
            possible = last_done + [ticket for ticket in tickets if ticket not in done]
            yield listed, unless(listed["ticket"] in possible, f"the last edit was {last_done}")


@check
def a_killed_room_leaves_a_mark(evidence: Evidence) -> Cases:
    crashes = {event["session"] for event in evidence["listed"] + evidence["saved"]
               if event["origin"] == "crash"}
    for ended in evidence["room_ended"]:
        if evidence.fates.get(ended["session"]) == "kill_room":
            full = evidence.shares_were_full(ended["t"] - 2, ended["t"] + 5)
            excused = full or evidence.in_outage(ended["machine"], ended["t"], ended["t"])
            if ended["session"] in crashes or not excused:
                yield ended, unless(ended["session"] in crashes, "no crash mark")


@check
def workers_call_no_good_mark_bad(evidence: Evidence) -> Cases:
    for listed in evidence["listed"]:
        if mark := evidence.saved.get(listed["mark"]):
            right = "verified" if mark["first_step"] <= mark["last_step"] else "failed"  # No hash.
            yield listed, unless(listed["proof"] in ("saved", right), f"it should be {right}")


@check
def screenshots_keep_their_step(evidence: Evidence) -> Cases:
    taken = evidence.all_by("screenshot", "session", "client", "step", "image")
    for uploads in evidence["uploads"]:
        for shot in uploads.get("screenshots", []):
            key = (uploads["session"], shot["client"], shot["step"], shot["image"])
            yield {"session": key[0], **shot}, unless(key in taken, "no client took this")


@check
def testers_hear_of_every_dropped_screenshot(evidence: Evidence) -> Cases:
    taken = collections.Counter((shot["session"], shot["client"])
                                for shot in evidence["screenshot"])
    for left in evidence["left"]:
        offered = taken[left["session"], left["client"]]
        told = left["screenshots_stored"] + left["screenshots_dropped"]
        yield left, unless(told == offered, f"it took {offered}")


def drops_before_screenshots(evidence: Evidence, counts: Callable[[Event, Event], bool]) -> Cases:
    for uploads in evidence["uploads"]:
        drops = [drop for drop in uploads.get("drops", []) if drop["kind"] != "log_steps"]
        kinds = {drop["kind"] for drop in drops
                 if drop["kind"] == "screenshots" or counts(uploads, drop)}
        if kinds:
            yield {**uploads, "screenshots": "..."}, unless("screenshots" in kinds, f"only {kinds}")


@check
def screenshots_are_dropped_first(evidence: Evidence) -> Cases:
    return drops_before_screenshots(evidence, lambda _, drop: drop["cause"] != "room_busy")


@about_time
def screenshots_are_dropped_before_a_shortcut_is_skipped(evidence: Evidence) -> Cases:
    """An uplink that the audit froze was not overloaded, but could cut no checkpoints. Nor is a
    room that forgets checkpoints early because it changes so much."""
    def counts(uploads: Event, drop: Event) -> bool:
        forgotten = drop["cause"] == "room_busy" and evidence.outruns_its_memory(uploads["session"])
        return not evidence.was_frozen(uploads) and not forgotten
    return drops_before_screenshots(evidence, counts)


@about_time
def recording_adds_at_most_2_ms(evidence: Evidence) -> Cases:
    for steps in evidence["steps"]:
        if steps["timed"] and steps["session"] in evidence.fates:  # Fillers are unpaced.
            yield {**steps, "hashes": "..."}, unless(not steps["over_2ms"], "over 2 ms")


def slow_steps(costs_us: list[int], unrecorded_us: list[int]) -> int:
    usual_us = statistics.median(unrecorded_us)
    return sum(cost_us - usual_us > TICK_LIMIT_US for cost_us in costs_us)


@about_time
@met_only_in("long")
def heavy_rooms_have_no_more_slow_steps_than_unrecorded(evidence: Evidence) -> Cases:
    """Their game takes time itself, so a step is slow if it is 2 ms over the unrecorded median."""
    for room in evidence["heavy"]:
        recorded, unrecorded = (slow_steps(room[key], room["unrecorded_us"])
                                for key in ("recorded_us", "unrecorded_us"))
        brief = {**room, "recorded_us": sorted(room["recorded_us"])[-5:], "unrecorded_us": "..."}
        yield brief, unless(recorded <= unrecorded, f"{recorded} slow steps, against {unrecorded}")


@about_time
@met_only_in("long")
def heavy_rooms_hash_nine_steps_in_ten(evidence: Evidence) -> Cases:
    """A room that hashed nothing would have no slow step, and a stated reason to refuse a press."""
    for room in evidence["heavy"]:
        hashes = list(evidence.live[room["session"]].values())
        unhashed = hashes.count(UNHASHED)
        yield {"session": room["session"]}, unless(10 * unhashed <= len(hashes),
                                                   f"{unhashed} of {len(hashes)} are unhashed")


@check
def programs_end_only_when_told(evidence: Evidence) -> Cases:
    for death in evidence["server_died"]:
        yield death, "a server ended"
    for ended in evidence["room_ended"]:
        if evidence.fates.get(ended["session"]) not in ("kill_room", "kill_both", "crash", "hang"):
            excused = evidence.in_outage(ended["machine"], ended["t"], ended["t"])
            yield ended, unless(ended["code"] == 0 or excused and not ended["session"],
                                "a room failed")
