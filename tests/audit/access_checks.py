"""Checks of who is let in, of limits, and of the API."""
import collections
import re

from checking import OK, Cases, about_time, check, covers, unless
from evidence import NEWS_S, Evidence
from plan import COPIES
from record import Event

MAY = {"engineer": {"read", "rerun", "edit", "release", "monitor"}, "room": {"record"}}
BURST, REQUESTS_PER_S = 1000, 200


def was_let_in(visit: Event) -> bool:
    return visit.get("code") == OK or visit.get("status") == 200 or visit.get("saved", False)


def is_allowed(visit: Event) -> bool:
    return visit["act"] in MAY.get(visit["who"], ())


@check
def only_a_fitting_token_is_let_in(evidence: Evidence) -> Cases:
    for visit in evidence["visit"]:
        if visit["who"] != "revoked" and not is_allowed(visit):
            yield visit, unless(not was_let_in(visit), "it was let in")


@about_time
def a_fitting_token_is_let_in(evidence: Evidence) -> Cases:
    for visit in filter(is_allowed, evidence["visit"]):
        has_its_mark = visit["act"] in ("read", "monitor") or evidence.was_held_throughout(visit)
        if has_its_mark and not evidence.own_gateway_was_away(visit):
            yield visit, unless(was_let_in(visit), "it was kept out")


def could_not_have_heard(evidence: Evidence, revoked: Event, visit: Event) -> bool:
    """operations.md: a server that is cut off accepts the token until it hears."""
    def deafens(kind: str, machines: tuple[int, ...]) -> bool:
        return len(machines) >= COPIES or kind == "deaf" and visit["machine"] in machines
    return any(deafens(fault.kind, fault.machines) and fault.at_s < revoked["t"] + NEWS_S
               and visit["began"] < fault.at_s + fault.for_s + NEWS_S for fault in evidence.faults)


@check
def a_revoked_token_stays_out(evidence: Evidence) -> Cases:
    revocations = evidence.first_by("revoked", "token_id")
    for visit in evidence["visit"]:
        revoked = revocations.get(visit.get("token_id"))
        if revoked and revoked["t"] + NEWS_S < visit["began"]:
            if not could_not_have_heard(evidence, revoked, visit):
                yield visit, unless(not was_let_in(visit), f"it was revoked at {revoked['t']} s")


def names_its_limit(tried: Event) -> bool:
    return bool(re.search(rf"(limit is|up to) {tried['limit']}\b", tried.get("error", "")))


@check
def limits_are_where_the_manual_says(evidence: Evidence) -> Cases:
    """A command may fail for another reason first, such as a mark that was just released."""
    for tried in evidence["limit"]:
        if tried["size"] <= tried["limit"]:
            yield tried, unless(not names_its_limit(tried), "it was refused within the limit")
        else:
            yield tried, unless(tried["code"] != OK, "it was taken past the limit")
    for name, tries in evidence.all_by("limit", "name").items():
        past = [tried for before, tried in zip(tries, tries[1:])
                if before["code"] == OK and tried["size"] > tried["limit"]]
        if past:
            yield past[0], unless(any(map(names_its_limit, past)), f"no refusal names {name}'s")


@check
def malformed_requests_are_refused(evidence: Evidence) -> Cases:
    for request in evidence["malformed"]:
        if request["status"] not in (0, 404, 503):
            yield request, unless((request["status"], request.get("cause")) == (400, "invalid"),
                                  "it is invalid")


@check
def a_token_is_held_to_its_own_rate(evidence: Evidence) -> Cases:
    for burst in evidence["burst"]:
        most = BURST + REQUESTS_PER_S * (burst["t"] - burst["began"]) + 1
        if burst["status"] in (200, 429):
            is_kept = BURST <= burst["answered"] <= most
            yield burst, (unless(is_kept, f"{BURST} to {most:.0f} were allowed")
                          or unless(burst["others_status"] != 429, "another token was held up"))


@check
def pages_repeat_nothing(evidence: Evidence) -> Cases:
    """That they skip nothing is checked as for any list."""
    for pages in evidence["pages"]:
        twice = [mark for mark, count in collections.Counter(pages["marks"].split()).items()
                 if count > 1]
        yield {**pages, "marks": "..."}, unless(not twice, f"{twice[:3]} came twice")


@check
def the_api_reruns_a_held_mark(evidence: Evidence) -> Cases:
    for view in filter(evidence.was_held_throughout, evidence["view"]):
        mark, got = evidence.saved[view["mark"]], view["got"]
        if view["status"] == 200 and got["verdict"] != "error":
            is_whole = got["verdict"] == "identical" and got["session"] == mark["session"]
            yield view, unless(is_whole and covers(got, mark), "not what was acknowledged")
        else:
            yield view, unless(view["status"] not in (404, 409), "it was denied or refused")
