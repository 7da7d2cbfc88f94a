"""What the features run adds to an honest record, and lies that its checks must catch."""
import base64
import hmac
import json

from record import Event

KEY = b"k" * 32
STEPS = {"session": "s", "first_step": 30, "last_step": 60}
RERUN = {"kind": "rerun", "why": "toggled", "mark": "toggled", "got": {}}
TOGGLE = {"kind": "toggle", "mark": "toggled", "code": 0}
RELEASED = {"code": 2, "error": "the mark was released"}
NIGHTLY = {"kind": "answer", "session": "nightly", "shortened": None, "ack_us": 9, "t": 24.5,
           "holders": ["one:1", "two:1", "three:1"]}


def hooked(sequence: int, kind: str, mark: str, event_id: str = "", **data: object) -> Event:
    body = json.dumps({"type": kind, "data": {"sequence": sequence, "mark": {"id": mark}, **data}})
    event_id = event_id or f"msg_{sequence}"
    digest = hmac.digest(KEY, f"{event_id}.9.{body}".encode(), "sha256")
    return {"kind": "hooked", "status": 200, "body": body, "id": event_id, "timestamp": "9",
            "signature": "v1," + base64.b64encode(digest).decode()}


def honest_features(identical: Event) -> dict[str, Event]:
    """`identical` is what a re-run of STEPS gives."""
    return {
        "into the bin": {**TOGGLE, "to": "released", "began": 30, "t": 31},
        "in the bin": {**RERUN, "began": 31, "t": 32, "code": 0,
                       "got": {**identical, "ledger_confirmed": False}},
        "out of it": {**TOGGLE, "to": "held", "began": 33, "t": 34},
        "back": {**RERUN, "began": 34, "t": 35, "code": 0,
                 "got": {**identical, "ledger_confirmed": True}},
        "widened": {**STEPS, "mark": "kept", "t": 20},
        "after widening": {**RERUN, "why": "mark", "mark": "kept", "began": 20.1, "t": 21,
                           "code": 0, "got": {**identical, "ledger_confirmed": True}},
        "brief room": {"kind": "room", "session": "brief", "todays": True, "t": 264},
        "brief": {**STEPS, "kind": "rerun", "why": "brief", "session": "brief", "began": 269,
                  "t": 270, "code": 0, "got": identical},
        "capped": {"t": 1},
        "team": {"session": "nightly", "team": "nightly"},
        "nightly room": {"kind": "room", "session": "nightly", "todays": True},
        **{f"nightly {n}": {**NIGHTLY, "press": n, "mark": f"n{n}"} for n in range(4)},
        "over": {**NIGHTLY, "press": 5, "refused": "over_quota", "text": "the team 'nightly' is"},
        "quotas": {"t": 10, "teams": {"room": {"held_bytes": 1, "part_bytes": 3},
                                      "ci": {"held_bytes": 7, "part_bytes": 3}}},
        "beside ci": {**NIGHTLY, "session": "s", "press": 9, "mark": "p", "t": 10, "text": "full"},
        "hook_added": {"t": 1, "secret": "whsec_" + base64.b64encode(KEY).decode()},
        "told": hooked(1, "mark.saved", "kept"),
        "told again": hooked(1, "mark.saved", "kept"),
        "told of the edit": hooked(2, "mark.edited", "kept", changes={"ticket": "new"}),
        "told of another": hooked(3, "mark.saved", "later"),
        "told of its proof": hooked(4, "mark.verified", "kept"),
        "hook_awaited": {"began": 280, "t": 281, "is_idle": True},
    }


FEATURE_LIES = [
    ("no_lease_outlasts_a_release", "back", {"began": 31, "t": 32}),
    ("a_restored_mark_is_never_called_released", "back", RELEASED),
    ("no_lease_outlasts_a_widening", "widened", {"first_step": 29}),
    ("a_brief_room_reruns_from_step_0", "brief", {"code": 3, "error": "no such steps are kept"}),
    ("a_quotas_refusal_names_the_team", "over", {"text": "the team 'room' is"}),
    ("a_capped_team_stays_within_its_cap", "over", {"refused": None, "mark": "one more"}),
    ("a_hoarding_team_leaves_room_for_people", "beside ci", {"refused": "share_full"}),
    ("events_are_signed_and_keep_their_id", "told", {"timestamp": "10"}),
    ("events_are_signed_and_keep_their_id", "told again", hooked(1, "mark.saved", "kept", "msg_x")),
    *(("the_hook_hears_of_every_mark_and_change", *lie) for lie in (
        ("told of another", None),
        ("told of the edit", {"status": 500}),
        ("told of its proof", hooked(0, "mark.verified", "kept")),
        ("told of its proof", hooked(4, "mark.saved", "kept")),
        ("hook_awaited", {"is_idle": None}))),
    ("the_hook_hears_of_no_release_that_was_not_asked_for", "told of its proof",
     hooked(4, "mark.released", "kept")),
    ("marks_have_three_copies", "kept", {"cold_copies": 0}),
]
