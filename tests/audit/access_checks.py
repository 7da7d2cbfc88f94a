"""Checks of who is let in, of limits, and of the API."""
import collections
import re

from checking import OK, Cases, about_time, check, met_only_in, reran_all, unless
from evidence import Evidence
from record import Event

MAY = {"engineer": {"read", "rerun", "edit", "release", "monitor"}, "room": {"record"}}
BURST, REQUESTS_PER_S = 1000, 200


def was_let_in(visit: Event) -> bool:
    return visit.get("code") == OK or visit.get("status") == 200 or visit.get("saved", False)


def was_kept_out(visit: Event) -> bool:
    """An answer about the mark itself shows that the request got past the door."""
    got_past = visit.get("status") in (400, 404, 409) or re.search(
        "was released|take effect", visit.get("error", ""))
    return not (was_let_in(visit) or got_past)


def is_allowed(visit: Event) -> bool:
    return visit["act"] in MAY.get(visit["who"], ())


@check
def only_a_fitting_token_is_let_in(evidence: Evidence) -> Cases:
    for visit in evidence["visit"]:
        if visit["who"] != "revoked" and not is_allowed(visit):
            yield visit, unless(was_kept_out(visit), "it was let in")


@about_time
def a_fitting_token_is_let_in(evidence: Evidence) -> Cases:
    for visit in filter(is_allowed, evidence["visit"]):
        has_its_mark = visit["act"] in ("read", "monitor") or evidence.was_held_throughout(visit)
        if has_its_mark and not evidence.own_gateway_was_away(visit):
            is_excused = (visit["act"] == "edit" and evidence.was_refused_for_no_quorum(visit)
                          or visit["act"] == "rerun" and evidence.was_too_old_to_open(visit))
            yield visit, unless(was_let_in(visit) or is_excused, "it was kept out")


@check
def a_revoked_token_stays_out(evidence: Evidence) -> Cases:
    """Visitors show one only when the gateway must have heard."""
    for visit in evidence["visit"]:
        if visit["who"] == "revoked":
            yield visit, unless(was_kept_out(visit), "it was let in")


@check
@met_only_in("upkeep")
def a_gateway_that_hears_too_few_changes_nothing(evidence: Evidence) -> Cases:
    """The change is the revocation of a spare token, which is shown once the recorders are back."""
    for change in evidence["change_in_outage"]:
        if change["tries"][-1]["ended"] < change["back_s"]:
            refused = all(tried["code"] != OK for tried in change["tries"])
            yield change, (unless(refused, "it was acknowledged")
                           or unless(change["later_status"] != 401, "it took effect"))


def names_its_limit(tried: Event) -> bool:
    return bool(re.search(rf"(limit is|up to) {tried['limit']}\b", tried.get("error", "")))


def is_the_old_search_limit(tried: Event) -> bool:
    """9acff06 refused a search of exactly 4 KiB."""
    return not tried["todays"] and tried["name"] == "search"


@check
def limits_are_where_the_manual_says(evidence: Evidence) -> Cases:
    """A command may fail for another reason first, such as a mark that was just released."""
    for tried in evidence["limit"]:
        if tried["size"] > tried["limit"]:
            yield tried, unless(tried["code"] != OK, "it was taken past the limit")
        elif not is_the_old_search_limit(tried):
            yield tried, unless(not names_its_limit(tried), "it was refused within the limit")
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
            is_whole = got["verdict"] == "identical" and reran_all(evidence, got, mark)
            yield view, unless(is_whole, "not what was acknowledged")
        else:
            yield view, unless(view["status"] not in (404, 409), "it was denied or refused")
