"""Shows that every check can fail: a small honest record, and a lie for each check to catch."""
import copy

from checks import CHECKS
from judge import judge

HASHES = "".join(f"{step:08x}" for step in range(61))
HOLDERS = ["one", "two", "three"]
WINDOW = {"session": "s", "first_step": 30, "last_step": 60}
IDENTICAL = {**WINDOW, "verdict": "identical", "hashes": HASHES[30 * 8:], "full_hash": HASHES[-8:]}
SHOT = {"client": 1, "step": 5, "image": "picture"}
LISTED = {"kind": "listed", "session": "s", "step": 60, "origin": "press", "state": "held",
          "holders": HOLDERS, "proof": "verified", "ticket": "new"}
STATUS = {"kind": "status", "marks": {"short": 0, "unreachable": 0}, "held_bytes": 9,
          "share_bytes": 10, "evicted_bytes": 1}
RERUN = {"kind": "rerun", "mark": "kept", "began": 21, "t": 22, "code": 0, "got": IDENTICAL}

HONEST = {
    "boot": {"plan": {"size_name": "long", "machines": 12, "seed": 1}},
    "room": {"session": "s"},
    "fate": {"session": "s", "fate": "plain"},
    "steps": {"session": "s", "first_step": 0, "hashes": HASHES, "timed": 61, "over_2ms": []},
    "press": {"session": "s", "press": 1, "lead_steps": 30},
    "pressed": {"session": "s", "press": 1, "step": 60},
    "answer": {**WINDOW, "press": 1, "mark": "kept", "step": 60, "shortened": None, "text": "",
               "holders": HOLDERS},
    "answers_awaited": {"session": "s"},
    "saved": {**WINDOW, "mark": "kept", "origin": "press"},
    "fresh": {**RERUN, "why": "fresh"},
    "sweep": {**RERUN, "why": "sweep"},
    "patched": {**RERUN, "why": "patched", "code": 1, "changed_step": 40,
                "got": {**WINDOW, "verdict": "differs", "first_difference": 40}},
    "editing": {"mark": "kept", "ticket": "new"},
    "edit": {"mark": "kept", "ticket": "new", "code": 0},
    "kept": {**LISTED, "mark": "kept"},
    "release": {"mark": "gone", "code": 0},
    "gone": {**LISTED, "mark": "gone", "step": 50, "state": "released"},
    "screenshot": {"session": "s", **SHOT},
    "uploads": {"session": "s", "screenshots": [SHOT], "drops": [{"kind": "screenshots"}]},
    "left": {"session": "s", "client": 1, "screenshots_stored": 1, "screenshots_dropped": 0},
    "room_ended": {"session": "s", "code": 0},
    "lost_log": {"session": "torn", "step": 9},
    "across": {"kind": "rerun", "why": "steps", "session": "torn", "first_step": 5,
               "last_step": 12, "code": 3, "got": {}},
    "full": {"kind": "answer", "session": "torn", "press": 1, "refused": "share_full",
             "ack_us": 9, "text": "the share is full; release some marks"},
    "status": STATUS,
    "repaired": {**STATUS, "t": 200},
    "disk": {"peak_bytes": 250_000_000},
    "killed": {"kind": "fate", "session": "killed", "fate": "kill_room"},
    "died": {"kind": "room_ended", "session": "killed", "code": -9, "t": 30},
    "crash": {**LISTED, "mark": "crash", "session": "killed", "origin": "crash"},
}

# The check that must fail, the event that is changed, and the change. None deletes the event.
LIES = [
    ("reruns_equal_the_live_room", "steps", {"hashes": HASHES.replace("0000002a", "0000002b")}),
    ("reruns_equal_the_live_room", "fresh", {"got": {**IDENTICAL, "full_hash": "00000000"}}),
    ("reruns_equal_the_live_room", "fresh", {"code": -11}),
    ("marks_rerun_all_that_was_acknowledged", "saved", {"first_step": 29}),
    ("marks_rerun_all_that_was_acknowledged", "fresh", {"code": 3}),
    ("marks_rerun_all_that_was_acknowledged", "fresh", {"code": 2, "error": "there is no mark"}),
    ("marks_outlive_faults_and_eviction", "sweep", {"code": 2, "error": "no intact copy"}),
    ("marks_outlive_faults_and_eviction", "sweep", None),
    ("marks_have_three_copies", "answer", {"holders": ["one", "two", "two"]}),
    ("marks_have_three_copies", "kept", {"holders": HOLDERS[:2]}),
    ("marks_open_whenever_a_copy_is_in_reach", "fresh", {"code": 2, "error": "timed out"}),
    ("copies_are_made_again_within_a_minute", "repaired",
     {"marks": {"short": 1, "unreachable": 0}}),
    ("presses_get_one_answer", "answer", None),
    ("presses_get_one_answer", "full", {"session": "s"}),
    ("a_press_is_one_mark_of_what_was_asked", "press", {"lead_steps": 31}),
    ("a_press_is_one_mark_of_what_was_asked", "gone", {"step": 60}),
    ("answers_fall_short_only_for_stated_reasons", "full", {"refused": "unavailable"}),
    ("reruns_across_a_gap_are_refused", "lost_log", {"session": "s", "step": 45}),
    ("faults_make_no_gap", "answer", {"shortened": "gap"}),
    ("patches_are_reported_at_their_first_step", "patched", {"changed_step": 39}),
    ("patches_are_reported_at_their_first_step", "patched", {"changed_step": None}),
    ("a_full_share_refuses_clearly", "full", {"text": "error 28"}),
    ("a_share_with_room_refuses_nothing", "status", {"held_bytes": 7}),
    ("recorders_stay_in_budget", "disk", {"peak_bytes": 250_000_001}),
    ("releases_last", "gone", {"state": "held"}),
    ("edits_last", "kept", {"ticket": "old"}),
    ("a_killed_room_leaves_a_mark", "crash", None),
    ("workers_call_no_good_mark_bad", "kept", {"proof": "diverged"}),
    ("screenshots_keep_their_step", "screenshot", {"step": 6}),
    ("testers_hear_of_every_dropped_screenshot", "left", {"screenshots_stored": 0}),
    ("screenshots_are_dropped_first", "uploads",
     {"drops": [{"kind": "frames", "cause": "client_link"}]}),
    ("screenshots_are_dropped_before_a_shortcut_is_skipped", "uploads",
     {"drops": [{"kind": "checkpoints", "cause": "room_busy"}]}),
    ("recording_adds_at_most_2_ms", "steps", {"over_2ms": [2001]}),
    ("programs_end_only_when_told", "room_ended", {"code": -6}),
]


def failed_checks(events):
    record = [{"kind": name, "machine": 8, "t": 20, **event} for name, event in events.items()]
    return judge(record, timing=True).failed_checks()


def faults_of_the_checks():
    yield from (f"{name} fails on an honest record" for name in failed_checks(HONEST))
    yield from (f"{name} has no lie to catch" for name in CHECKS.keys() - {lie[0] for lie in LIES})
    for name, target, change in LIES:
        forged = copy.deepcopy(HONEST)
        if change is None:
            del forged[target]
        else:
            forged[target].update(change)
        if name not in failed_checks(forged):
            yield f"{name} misses the change {change} to {target}"
