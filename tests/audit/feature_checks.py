"""Checks of leases, recipes, quotas and hooks, and the proof that each feature was in use. Cold and
paged marks are held to the checks of any mark."""
import base64
import collections
import hashlib
import hmac
import json
from collections.abc import Iterator

from checking import DIFFERS, OK, Cases, about_time, check, covers, met_only_in, unless
from evidence import Evidence
from feature_rooms import CAP_PERCENT, CAPPED, HOARDER, PEOPLE, TEAM_MARK_MB
from plan import COLD_AFTER_S, COPIES, NEWS_S, NO_ROOM, RECORDERS
from record import Event, short_id

MARK_SHARE = 0.5
ENROLLED_S = 10  # A saved mark is in every list by then.


def certain_standings(evidence: Evidence) -> Iterator[tuple[Event, str]]:
    """Each re-run that began after a change to its mark was acknowledged, and ended before the next
    was sent, with what that change made the mark. All machines of this run have one clock."""
    changes = evidence.all_by("toggle", "mark")
    for mark_id, release in evidence.released.items():
        changes[mark_id] = [{**release, "to": "released"}]
    for rerun in evidence["rerun"] if evidence.plan.is_features else ():
        sent = [change for change in changes.get(rerun.get("mark"), [])
                if change["began"] <= rerun["t"]]  # One with no answer yet has no code.
        if sent and sent[-1]["code"] == OK and sent[-1]["t"] <= rerun["began"]:
            yield rerun, sent[-1]["to"]


@check
@met_only_in("features")
def no_lease_outlasts_a_release(evidence: Evidence) -> Cases:
    """With no slack: a re-run of a released mark must say that it is not confirmed."""
    for rerun, standing in certain_standings(evidence):
        if standing == "released":
            yield rerun, unless(rerun["code"] not in (OK, DIFFERS) or (
                rerun["got"].get("ledger_confirmed") is False), "it was confirmed")


@check
@met_only_in("features")
def a_restored_mark_is_never_called_released(evidence: Evidence) -> Cases:
    for rerun, standing in certain_standings(evidence):
        if standing == "held":
            denied = any(words in rerun.get("error", "") for words in ("there is no", "released"))
            yield rerun, unless(not denied, "it was denied")


@check
@met_only_in("features")
def no_lease_outlasts_a_widening(evidence: Evidence) -> Cases:
    widenings = evidence.all_by("widened", "mark")
    for rerun in evidence["rerun"] if evidence.plan.is_features else ():
        if rerun["code"] == OK and rerun["why"] != "patched" and rerun["got"].get(
                "ledger_confirmed"):
            for widened in widenings.get(rerun.get("mark"), []):
                if widened["t"] <= rerun["began"]:
                    yield rerun, unless(covers(rerun["got"], widened), f"it lacks {widened}")


@about_time
@met_only_in("features")
def a_brief_room_reruns_from_step_0(evidence: Evidence) -> Cases:
    """It may be only a recipe, and workers fail here all the time. So it may be out of reach, but
    it is never said to lack steps."""
    for rerun in evidence.all_by("rerun", "why")["brief"]:
        room = evidence.rooms[rerun["session"]]
        if not evidence.faults_between(room["t"], rerun["t"]):
            yield rerun, unless(rerun["code"] == OK and covers(rerun["got"], rerun)
                                or "worker" in rerun.get("error", ""), "it did not")


def answers_of(evidence: Evidence, team: str) -> list[Event]:
    teams = {event["session"]: event["team"] for event in evidence["team"]}
    return [answer for answer in evidence["answer"] if teams.get(answer["session"], PEOPLE) == team]


@check
@met_only_in("features")
def a_quotas_refusal_names_the_team(evidence: Evidence) -> Cases:
    for team in (PEOPLE, HOARDER, CAPPED):
        for answer in answers_of(evidence, team):
            if answer.get("refused") == "over_quota":
                yield answer, unless(f"'{team}'" in answer["text"], f"it is of {team}")


@check
@met_only_in("features")
def a_capped_team_stays_within_its_cap(evidence: Evidence) -> Cases:
    """Counts its marks that are too new to be cold. Each recorder may take one past the cap."""
    cap_mb = evidence.plan.size.budget_mb * MARK_SHARE * CAP_PERCENT / 100
    most = RECORDERS * (int(cap_mb / TEAM_MARK_MB) + 1) // COPIES
    saved = [answer for answer in answers_of(evidence, CAPPED) if "mark" in answer]
    for capped in evidence["capped"][:1]:
        for answer in saved:
            since_s = max(capped["t"] + NEWS_S, answer["t"] - COLD_AFTER_S + NEWS_S)
            hot = [each for each in saved if since_s < each["t"] <= answer["t"]
                   and evidence.releasing.get(each["mark"], answer)["t"] >= answer["t"]]
            yield answer, unless(len(hot) <= most, f"it had {len(hot)} marks, and {most} fit")


@about_time
@met_only_in("features")
def a_hoarding_team_leaves_room_for_people(evidence: Evidence) -> Cases:
    """While people hold under half their part, and every recorder is up."""
    for answer in answers_of(evidence, PEOPLE) if evidence["quotas"] else ():
        nearest = min(evidence["quotas"], key=lambda quotas: abs(quotas["t"] - answer["t"]))
        teams, faults = nearest["teams"], evidence.faults_between(answer["t"] - 2, answer["t"])
        is_small = PEOPLE in teams and 2 * teams[PEOPLE]["held_bytes"] < teams[PEOPLE]["part_bytes"]
        is_known = abs(nearest["t"] - answer["t"]) < 2 * NEWS_S
        if is_small and is_known and teams.get(HOARDER, {}).get("held_bytes") and not any(
                evidence.plan.recorders_struck(f) and f.kind != "old_disk" for f in faults):
            yield answer, unless(answer.get("refused") not in (*NO_ROOM, "over_quota"),
                                 f"the teams had {teams}")


def delivered(evidence: Evidence) -> dict[str, list[Event]]:
    """The events of each mark that the receiver took, once each and in their true order."""
    bodies = {hooked["id"]: json.loads(hooked["body"]) for hooked in evidence["hooked"]
              if hooked["status"] == 200}
    events = collections.defaultdict(list)
    for body in sorted(bodies.values(), key=lambda body: body["data"]["sequence"]):
        events[body["data"]["mark"]["id"]].append(body)
    return events


@check
@met_only_in("features")
def events_are_signed_and_keep_their_id(evidence: Evidence) -> Cases:
    ids: dict[int, str] = {}
    for added in evidence["hook_added"][:1]:
        key = base64.b64decode(added["secret"].removeprefix("whsec_"))
        for hooked in evidence["hooked"]:
            signed = "{id}.{timestamp}.{body}".format(**hooked).encode()
            right = "v1," + base64.b64encode(hmac.digest(key, signed, hashlib.sha256)).decode()
            first_id = ids.setdefault(json.loads(hooked["body"])["data"]["sequence"], hooked["id"])
            yield hooked, (unless(hooked["signature"] == right, "the signature is wrong")
                           or unless(hooked["id"] == first_id, f"it came before as {first_id}"))


@check
@met_only_in("features")
def the_hook_hears_of_every_mark_and_change(evidence: Evidence) -> Cases:
    events = delivered(evidence)
    for added, awaited in zip(evidence["hook_added"], reversed(evidence["hook_awaited"])):
        yield awaited, unless(awaited["is_idle"], "events were still waiting")
        owed = [(mark, "mark.saved") for mark in evidence["saved"]]
        owed += [(release, "mark.released") for release in evidence.released.values()]
        owed += [(edit, "mark.edited") for edit in evidence["edit"] if edit["code"] == OK]
        for change, kind in owed:
            saved, own = evidence.saved[change["mark"]], events[change["mark"]]
            if added["t"] + ENROLLED_S < saved["t"] and change["t"] + ENROLLED_S < awaited["began"]:
                told = [event for event in own if event["type"] == kind and (
                    event["data"].get("changes", {}).get("ticket") == change.get("ticket"))]
                yield change, (unless(len(told) == 1, f"it has {len(told)} of {kind}")
                               or unless(own[0]["type"] == "mark.saved", "another came first"))


@check
@met_only_in("features")
def the_hook_hears_of_no_release_that_was_not_asked_for(evidence: Evidence) -> Cases:
    for mark_id, events in delivered(evidence).items():
        if mark_id in evidence.saved and mark_id not in evidence.releasing:
            yield evidence.saved[mark_id], unless(
                all(event["type"] != "mark.released" for event in events), "it heard of one")


def uses(evidence: Evidence) -> dict[str, int]:
    """A recorder's counters start again when it does, so these are the most that were seen."""
    counters = collections.Counter[str]()
    for status in evidence["status"]:
        counters |= collections.Counter(status.get("counters", {}))
    cold_s: dict[str, float] = {}
    for listing in evidence["list"]:
        for mark in listing.get("cold", "").split():
            cold_s.setdefault(mark, listing["t"])
    exact = [rerun for rerun in evidence["rerun"] if rerun["code"] == OK]
    placed = [rerun["got"]["pieces"] for rerun in exact if rerun["got"].get("pieces")]
    store = (evidence["store"] or [{}])[-1]
    return {
        "vouches under a lease": counters["vouches"],
        "bytes made from recipes": counters["made_bytes"],
        "young rooms' marks": sum(evidence.fates.get(mark["session"]) == "young"
                                  for mark in evidence["saved"]),
        "brief rooms re-run": sum(rerun["why"] == "brief" for rerun in exact),
        "re-runs on workers": len(placed),
        "split re-runs": sum(len(pieces) > 1 for pieces in placed),
        "re-runs whose worker was replaced": sum(any(piece["tries"] > 1 for piece in pieces)
                                                 for pieces in placed),
        "sessions paged out": counters["paged_out_sessions"],
        "sessions paged in": counters["paged_in_sessions"],
        **{f"presses of {team} over its quota": sum(answer.get("refused") == "over_quota"
                                                    for answer in answers_of(evidence, team))
           for team in (HOARDER, CAPPED)},
        "marks that gave up copies for the cold store": len(cold_s),
        "re-runs of marks that had": sum(
            cold_s.get(short_id(rerun.get("mark", "")), rerun["t"]) < rerun["began"]
            for rerun in exact),
        **{f"{method} at the store": store.get(method, 0) for method in ("PUT", "GET", "DELETE")},
        "events at the hook": len(evidence["hooked"])}


def shortfalls(evidence: Evidence) -> Iterator[str]:
    return (f"it had no {name}" for name, count in uses(evidence).items() if not count)


def figures(evidence: Evidence) -> list[str]:
    return ["In use: " + "; ".join(f"{count} {name}" for name, count in uses(evidence).items())]
