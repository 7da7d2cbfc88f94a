"""Checks of the engines run: jobs, files and growth, the page, the doctor, and the last release."""
import re
from collections.abc import Iterator
from typing import Any

import yard
from checking import (CHECK_FAILED, COULD_NOT_RUN, DIFFERS, INCONCLUSIVE, OK, REFUSED, Cases,
                      about_time, check, met_only_in, unless)
from evidence import Evidence
from plan import NEWS_S
from record import Event

CODES = {"identical": OK, "differs": DIFFERS, "inconclusive": INCONCLUSIVE}
FRESH_STEPS = 150  # In so many, the price has changed, however busy the computer is.


def as_logged(evidence: Evidence, session: str, field: str) -> dict[int, int]:
    return {row.step: getattr(row, field) for row in evidence.diaries[session]}


def brief(event: Event) -> Event:
    return {key: value for key, value in event.items() if key not in ("seen", "then", "now")}


@check
@met_only_in("engines")
def jobs_and_files_give_what_one_thread_would(evidence: Evidence) -> Cases:
    """Of the live room. Its log has each step once, and it reads each file as it then is."""
    for room in evidence["yard"]:
        diary = evidence.diaries[room["session"]]
        for row, right in zip(diary, yard.play(diary, room["saves"])):
            yield room, unless(row == right, f"{row} should be {right}")
        prices = [price for row in diary for price in (row.price, row.tip)]
        is_fresh = len(diary) < FRESH_STEPS or prices[0] < prices[-1]
        yield room, unless(prices == sorted(prices) and is_fresh and 0 not in prices,
                           "it did not read the prices as they were written")


@check
@met_only_in("engines")
def state_is_shown_as_the_game_logged_it(evidence: Evidence) -> Cases:
    """By `inspect`, the API and the page. Steps past a diary's end were lost with their machine."""
    for sight in evidence["sight"]:
        if seen := sight["seen"]:
            logged = as_logged(evidence, sight["session"], sight["field"])
            wrong = [(step, value) for step, value in seen if logged.get(step, value) != value]
            steps, right = [step for step, _ in seen], sight["steps"]
            if right is None:  # A history has every change up to its last.
                right = [step for step in range(steps[0], steps[-1] + 1) if step in logged
                         and (step == steps[0] or logged[step] != logged[step - 1])]
                steps = [step for step in steps if step in logged]
            yield brief(sight), (unless(not wrong, f"it showed {wrong[:3]}")
                                 or unless(steps == right, f"it showed steps {steps}"))


@check
@met_only_in("engines")
def a_debugger_shows_the_game_from_its_step_on(evidence: Evidence) -> Cases:
    for debugged in evidence["debugged"]:
        if seen := debugged["seen"]:
            totals = as_logged(evidence, debugged["session"], "total")
            right = [[step, totals.get(step, total)]
                     for step, (_, total) in zip(debugged["steps"], seen)]
            yield debugged, unless(seen == right, f"{right} is right")


@about_time
@met_only_in("engines")
def a_debugger_plays_on_to_the_last_step(evidence: Evidence) -> Cases:
    for debugged in filter(evidence.was_held_throughout, evidence["debugged"]):
        if not evidence.in_outage(debugged["machine"], debugged["began"], debugged["t"]):
            is_whole = len(debugged["seen"]) == len(debugged["steps"])
            yield debugged, unless(is_whole and debugged["code"] == OK, "it stopped short")


def reruns_of_trapped_rooms(evidence: Evidence) -> Iterator[tuple[str, Event, Event]]:
    """Where the room was killed, its crash mark, and a re-run of that."""
    traps = evidence.first_by("trapped", "session")
    for rerun in evidence["rerun"]:
        mark = evidence.saved.get(rerun.get("mark"), {})
        if mark.get("origin") == "crash" and mark["session"] in traps and rerun["code"] == OK:
            yield traps[mark["session"]]["where"], mark, rerun


@check
@met_only_in("engines")
def a_room_killed_in_a_step_reruns_into_it_or_up_to_it(evidence: Evidence) -> Cases:
    """Either way, it re-runs as far as the game's diary goes."""
    for where, mark, rerun in reruns_of_trapped_rooms(evidence):
        read_step, got = evidence.diaries[mark["session"]][-1].step, rerun["got"]
        fatal_step = read_step + (where == "before_reading")
        yield rerun, (unless(mark["step"] == fatal_step, f"it was killed in step {fatal_step}")
                      or unless(got["last_step"] == read_step, f"it read step {read_step}'s files")
                      or unless(got["outlived_live_room"], "it does not say that the room died"))


def is_answered(event: Event) -> bool:
    if event["kind"] == "sight":
        return bool(event["seen"])
    return event["got"]["verdict"] not in (None, "error", "refused")


@check
@met_only_in("engines")
def patches_of_jobs_and_grown_worlds_name_their_step(evidence: Evidence) -> Cases:
    """A window that reads the game's own save needs the session's start, which may be gone. A step
    whose files the room never read is not played."""
    rooms = evidence.first_by("yard", "session")
    for comparison in filter(is_answered, evidence["comparison"]):
        got, step, (first, last) = (comparison[key] for key in ("got", "changed_step", "steps"))
        may_doubt = rooms[comparison["session"]]["saves"] and any(
            map(yard.loads_its_save, range(first + 1, last + 1)))
        if step == evidence.unread_step(comparison["session"]):
            step = None
        right = ("identical", None) if step is None else ("differs", step)
        is_right = (got["verdict"], got["first_difference"]) == right or (
            may_doubt and got["verdict"] == "inconclusive" and got["reason"])
        code = CODES.get(got["verdict"])
        yield comparison, unless(is_right and comparison.get("code", code) == code,
                                 f"{right} is right")


@about_time
@met_only_in("engines")
def the_page_opens_a_held_mark(evidence: Evidence) -> Cases:
    for event in filter(evidence.was_held_throughout, evidence["sight"] + evidence["comparison"]):
        was_never_played = event["steps"] == [evidence.unread_step(event["session"])]
        if not evidence.own_gateway_was_away(event) and not was_never_played:
            yield brief(event), unless(is_answered(event), "it gave no answer")


@check
@met_only_in("engines")
def the_page_never_denies_a_held_mark(evidence: Evidence) -> Cases:
    for event in filter(evidence.was_held_throughout, evidence["sight"] + evidence["comparison"]):
        denied = re.search("here is no mark|was released", event.get("error", ""))
        yield brief(event), unless(not denied, "it was said not to exist")


@check
@met_only_in("engines")
def the_page_shows_nothing_of_a_released_mark(evidence: Evidence) -> Cases:
    for event in evidence["sight"] + evidence["comparison"]:
        release = evidence.released.get(event["mark"])
        if release and release["t"] + NEWS_S < event["began"]:
            yield brief(event), unless(not is_answered(event), f"it was released at {release['t']}")


@about_time
@met_only_in("engines")
def a_search_finds_what_matches_and_nothing_else(evidence: Evidence) -> Cases:
    saved = evidence.all_by("saved", "session")
    for search in evidence["search"]:
        def matches(mark_id: str, session: str) -> bool:
            return session == search["session"] if search["key"] == "session" else (
                mark_id == search["mark"])
        missing = [mark["mark"] for mark in saved[search["session"]]
                   if matches(mark["mark"], mark["session"]) and mark["mark"] not in search["found"]
                   and mark["t"] + NEWS_S < search["began"]
                   and evidence.was_held_throughout({**search, "mark": mark["mark"]})]
        yield search, (unless(all(matches(*each) for each in search["found"].items()), "too many")
                       or unless(search["silent"] or not missing, f"it left out {missing}"))


@check
@met_only_in("engines")
def a_search_finds_no_released_mark(evidence: Evidence) -> Cases:
    for search in evidence["search"]:
        back = [mark for mark in search["found"].keys() & evidence.released.keys()
                if evidence.released[mark]["t"] + NEWS_S < search["began"]
                and mark not in search["out_of_reach"]]
        yield search, unless(not back, f"{back} are back")


@check
@met_only_in("engines")
def the_page_saves_an_edit_unless_another_came_first(evidence: Evidence) -> Cases:
    """One that fails in any other way may count or not."""
    for edit in filter(evidence.was_held_throughout, evidence["page_edit"]):
        if edit["status"] in (200, 409):
            status, ticket = (409, edit["rival"]) if edit["rival"] else (200, edit["ticket"])
            yield edit, (unless(edit["status"] == status, f"{status} is right")
                         or unless(edit["stored"] in (ticket, None), f"{ticket} should be stored")
                         or unless(edit["shown"] == ticket, f"{ticket} should be shown")
                         or unless(status == 200 or edit["problem"], "it did not say so"))


@check
@met_only_in("engines")
def a_release_by_filter_takes_only_what_matches(evidence: Evidence) -> Cases:
    for release in evidence["release_by_filter"]:
        yield release, unless(set(release["released"]) <= {release["mark"]}, "it took another")


@check
@met_only_in("engines")
def the_doctor_finds_each_flaw_and_no_other(evidence: Evidence) -> Cases:
    """The session that `--like` names may be out of reach, evicted, or have a gap."""
    for diagnosis in evidence["diagnosis"]:
        if diagnosis["like"] and diagnosis["code"] in (COULD_NOT_RUN, REFUSED):
            continue
        kind = yard.FLAWS[diagnosis["flaw"]]
        right = ("unsafe", CHECK_FAILED) if kind else ("safe", OK)
        is_named = kind in diagnosis["kinds"] if kind else not diagnosis["kinds"]
        yield diagnosis, unless((diagnosis["verdict"], diagnosis["code"]) == right and is_named,
                                f"{right} is right, with the finding {kind}")


def changes(then: Any, now: Any, path: str = "") -> Iterator[str]:
    """All that was there must still be. More may be."""
    if isinstance(then, dict) and isinstance(now, dict):
        for key, value in then.items():
            yield from changes(value, now.get(key), f"{path}.{key}")
    elif isinstance(then, list) and isinstance(now, list) and len(then) == len(now):
        for index, pair in enumerate(zip(then, now)):
            yield from changes(*pair, f"{path}.{index}")
    elif then != now:
        yield path


@check
@met_only_in("engines")
def the_releases_folders_and_exports_open_whole(evidence: Evidence) -> Cases:
    for heirloom in evidence["heirloom"]:
        changed = list(changes(heirloom["then"], heirloom["now"]))
        opened = heirloom["then"].get("code", OK) == OK or heirloom["what"] == "a release"
        yield brief(heirloom), (unless(opened, "the release could not open it either")
                                or unless(not changed, f"{changed[:5]} changed"))


@check
@met_only_in("engines")
def what_the_releases_manual_teaches_still_works(evidence: Evidence) -> Cases:
    """A field or an option may go only if the changelog names it."""
    named = {word for changelog in evidence["changelog"] for word in changelog["words"]}
    for use in evidence["old_use"]:
        changed = [path for path in changes(use["then"], use["now"])
                   if not (path.startswith(".fields.") and path.rpartition(".")[2] in named)]
        yield {**brief(use), "now": {**use["now"], "fields": "..."}}, unless(
            not changed, f"{changed[:5]} changed")


def shortfalls(evidence: Evidence) -> Iterator[str]:
    if not evidence["upgraded_a_studio"]:
        yield "the release's studio was not upgraded"
    for kind in ("sight", "comparison"):
        ways = {event["by"] for event in filter(is_answered, evidence[kind])}
        yield from (f"no {kind} was had by {way}" for way in {"command", "api", "page"} - ways)
    if "page" not in {search["by"] for search in evidence["search"]}:
        yield "the page listed nothing"
    if not {200, 409} <= {edit["status"] for edit in evidence["page_edit"]}:
        yield "the page did not both save an edit and refuse one"
    for where in set(yard.TRAPS) - {where for where, _, _ in reruns_of_trapped_rooms(evidence)}:
        yield f"no crash mark was re-run of a room that was killed {where}"
    if {room["threads"] for room in evidence["yard"]} != {1, 2, 4}:
        yield "jobs did not run on each number of threads"
    judged = [each for each in evidence["diagnosis"] if each["code"] in (OK, CHECK_FAILED)]
    for like in set(yard.DOCTORS_SOURCES) - {each["like"] for each in judged}:
        yield f"the doctor judged nothing with --like {like}"
    for flaw in yard.FLAWS.keys() - {each["flaw"] for each in judged}:
        yield f"the doctor did not meet the flaw {flaw}"
