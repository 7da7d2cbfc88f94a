"""Checks of rules 9 and 16, on what doubts.py asks, and of rooms that write as real games do."""
import math

from checking import (DIFFERS, INCONCLUSIVE, OK, SKIPPED, Cases, about_time, check, met_only_in,
                      unless)
from evidence import Evidence
from plan import NO_ROOM, TICK_LIMIT_US
from record import UNHASHED, Event

# For each edit of doubts.py: its true verdict, exit code and first difference.
TRUTH = {"fewer drones": ("differs", DIFFERS, 0), "a comment": ("equivalent", OK, None)}
DEVIATIONS = 3.1  # Chance goes this far once in 1,000 times.


def answered(evidence: Evidence, kind: str) -> list[Event]:
    """Also those that were not, if nothing was failing."""
    return [question for question in evidence[kind] if any(question["got"].values())
            and question["got"]["verdict"] != "error"
            or not evidence.in_outage(question["machine"], question["began"], question["t"])]


@check
@met_only_in("outage")
def an_unhashed_step_never_costs_the_window(evidence: Evidence) -> Cases:
    for question in answered(evidence, "window"):
        got, (first, last) = question["got"], question["asked"]
        live = evidence.live[evidence.saved[question["mark"]]["session"]]
        unhashed = {step for step in range(first, last + 1) if live.get(step) == UNHASHED}
        if question["command"] == "inspect":
            yield question, unless((got["step"], got["verified"]) == (last, last not in unhashed),
                                   "not the marked step, or its label is wrong")
            continue
        labelled = {step for since, until in got["unverified_steps"] or []
                    for step in range(since, until + 1)}
        changed = question.get("changed_step")
        played = {step for step in unhashed if step <= (changed or last)}  # A difference ends it.
        yield question, (
            unless([got["first_step"], got["last_step"]] == [first, last], "not the whole window")
            or unless(played <= labelled <= unhashed, "other steps were unhashed")
            or unless((question["code"], got["first_difference"])
                      == (DIFFERS if changed else OK, changed), "the verdict is wrong"))


@check
@met_only_in("outage")
def only_an_unhashed_step_is_called_one(evidence: Evidence) -> Cases:
    presses = evidence.first_by("press", "session", "press")
    for answer in evidence["answer"]:
        press = presses.get((answer["session"], answer["press"]))
        if press and answer.get("shortened") == "unhashed":
            steps = range(max(0, answer["step"] - press["lead_steps"]), answer["step"] + 1)
            hashes = [evidence.live[answer["session"]].get(step, UNHASHED) for step in steps]
            yield answer, unless(UNHASHED in hashes, "the room hashed every step")


def says_inconclusive(question: Event) -> bool:
    got = question["got"]
    if question["command"] == "batch":
        return (question["code"], got["inconclusive"]) == (SKIPPED, 1)
    return (question["code"], got["verdict"], got["explained"]) == (
        INCONCLUSIVE, "inconclusive", True)


def says_the_truth(question: Event) -> bool:
    got, truth = question["got"], TRUTH[question["case"]]
    if question["command"] == "batch":
        return question["code"] == truth[1]
    return (got["verdict"], question["code"], got["first_difference"]) == truth


@check
@met_only_in("outage")
def a_verdict_is_true_of_the_whole_patch_or_inconclusive(evidence: Evidence) -> Cases:
    """With the session's start at hand, nothing is in doubt."""
    for question in answered(evidence, "verdict"):
        if question["case"] in TRUTH:
            may_doubt = not question["has_its_start"] or evidence.in_outage(
                question["machine"], question["began"], question["t"])
            yield question, unless(says_the_truth(question)
                                   or may_doubt and says_inconclusive(question),
                                   f"{TRUTH[question['case']]} is true")


@check
@met_only_in("outage")
def a_pass_by_luck_is_inconclusive(evidence: Evidence) -> Cases:
    for question in answered(evidence, "verdict"):
        if question["case"] == "luck":
            yield question, unless(says_inconclusive(question), "it is not")


@about_time
@met_only_in("outage")
def playtests_hash_every_step(evidence: Evidence) -> Cases:
    for room in evidence["playtest"]:
        unhashed = list(evidence.live[room["session"]].values()).count(UNHASHED)
        yield {**room, "added_us": "..."}, unless(not unhashed, f"{unhashed} are unhashed")


@about_time
@met_only_in("outage")
def playtests_presses_are_saved_in_full(evidence: Evidence) -> Cases:
    for answer in evidence["answer"]:
        if evidence.fates.get(answer["session"]) == "playtest":
            yield answer, unless("mark" in answer and not answer["shortened"]
                                 or answer.get("refused") in NO_ROOM, "it was not")


def added_by_shape(evidence: Evidence) -> dict[tuple[str, str], list[int]]:
    return {key: [added_us for room in rooms for added_us in room["added_us"]]
            for key, rooms in evidence.all_by("playtest", "game", "shape").items()}


@about_time
@met_only_in("outage")
def recording_adds_at_most_2_ms_in_playtests(evidence: Evidence) -> Cases:
    """Each step is set against the same step unrecorded. A stall is as likely in either."""
    for (game, shape), added_us in added_by_shape(evidence).items():
        slower = sum(each > TICK_LIMIT_US for each in added_us)
        faster = sum(each < -TICK_LIMIT_US for each in added_us)
        yield {"game": game, "shape": shape, "steps": len(added_us)}, unless(
            slower - faster <= DEVIATIONS * math.sqrt(slower + faster),
            f"{slower} steps were 2 ms slower than unrecorded, and {faster} faster")
