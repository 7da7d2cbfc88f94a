"""Shows that every check can fail: a small honest record, and a lie for each check to catch."""
import copy

from checking import CHECKS
from judge import judge

HASHES = "".join(f"{step:08x}" for step in range(61))
HOSTS = ["one", "two", "three", "four"]
HOLDERS = ["one:1", "two:1", "three:1"]
WINDOW = {"session": "s", "first_step": 30, "last_step": 60}
IDENTICAL = {**WINDOW, "verdict": "identical", "hashes": HASHES[30 * 8:], "full_hash": HASHES[-8:]}
SHOT = {"client": 1, "step": 5, "image": "picture"}
LISTED = {"kind": "listed", "session": "s", "step": 60, "origin": "press", "state": "held",
          "holders": HOLDERS, "proof": "verified", "ticket": "new"}
STATUS = {"kind": "status", "held_bytes": 9, "share_bytes": 10, "evicted_bytes": 1}
LIST = {"kind": "list", "silent": 0, "marks": "kept", "out_of_reach": [], "not_held": {}}
RERUN = {"kind": "rerun", "mark": "kept", "began": 21, "t": 22, "code": 0, "got": IDENTICAL}

HONEST = {
    "boot": {"plan": {"size_name": "long", "machines": 12, "seed": 1}, "hosts": HOSTS},
    "room": {"session": "s", "todays": True, "flags": "--world-mb 2 --round-s 7"},
    "fate": {"session": "s", "fate": "plain"},
    "steps": {"session": "s", "first_step": 0, "hashes": HASHES, "timed": 61, "over_2ms": []},
    "press": {"session": "s", "press": 1, "lead_steps": 30},
    "pressed": {"session": "s", "press": 1, "step": 60},
    "answer": {**WINDOW, "press": 1, "mark": "kept", "step": 60, "shortened": None, "text": "",
               "holders": HOLDERS},
    "answers_awaited": {"session": "s"},
    "saved": {**WINDOW, "mark": "kept", "step": 60, "origin": "press"},
    "fresh": {**RERUN, "why": "fresh"},
    "sweep": {**RERUN, "why": "sweep"},
    "patched": {**RERUN, "why": "patched", "code": 1, "changed_step": 40,
                "got": {**WINDOW, "verdict": "differs", "first_difference": 40}},
    "editing": {"mark": "kept", "ticket": "new"},
    "edit": {"mark": "kept", "ticket": "new", "code": 0},
    "kept": {**LISTED, "mark": "kept"},
    "release": {"mark": "gone", "code": 0},
    "gone": {**LISTED, "mark": "gone", "step": 50, "state": "released"},
    "list": {**LIST, "began": 30, "t": 31, "marks": "kept unanswered"},
    "reopen": {"mark": "gone", "began": 30, "code": 2},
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
    "later": {**WINDOW, "kind": "saved", "mark": "later", "step": 60, "origin": "press", "t": 190},
    "releasing": {"mark": "later", "t": 230},
    "repaired": {**LIST, "began": 199, "t": 200, "marks": "kept later", "not_held": {"later": 3}},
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
    ("reruns_equal_the_live_room", "fresh", {"got": {**IDENTICAL, "stop_step": 60}}),
    ("marks_rerun_all_that_was_acknowledged", "saved", {"first_step": 29}),
    ("marks_rerun_all_that_was_acknowledged", "fresh", {"code": 3}),
    ("marks_rerun_all_that_was_acknowledged", "fresh", {"code": 2, "error": "there is no mark"}),
    ("marks_outlive_faults_and_eviction", "sweep", {"code": 2, "error": "no intact copy"}),
    ("marks_outlive_faults_and_eviction", "sweep", None),
    ("marks_have_three_copies", "answer", {"holders": ["one:1", "two:1", "two:2"]}),
    ("marks_have_three_copies", "kept", {"holders": HOLDERS[:2]}),
    ("marks_open_whenever_a_copy_is_in_reach", "fresh", {"code": 2, "error": "timed out"}),
    ("copies_are_made_again_within_a_minute", "repaired", {"not_held": {"kept": 3}}),
    ("copies_are_made_again_within_a_minute", "repaired", {"not_held": {"unanswered": 2}}),
    ("copies_are_made_again_within_a_minute", "repaired", {"not_held": {"later": 2}}),
    ("copies_are_made_again_within_a_minute", "repaired", {"marks": "later"}),
    ("copies_are_made_again_within_a_minute", "repaired", {"marks": "kept", "not_held": {}}),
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
    ("no_gateway_lists_a_released_mark", "list", {"marks": "kept gone"}),
    ("a_released_mark_does_not_open", "reopen", {"code": 0}),
    ("a_list_is_whole_or_says_who_is_silent", "list", {"marks": ""}),
]

HONEST_UPKEEP = {
    **HONEST,
    "boot": {"plan": {"size_name": "upkeep", "machines": 12, "seed": 1}, "hosts": HOSTS},
    "widened": {**WINDOW, "mark": "kept", "t": 10},
    "drained": {"code": 0, "elsewhere": {"kept": HOLDERS}},
    "failed_syncs": {"address": "four:1", "began": 19, "ended": 25, "count": 1},
    "press in a crash": {**HONEST["press"], "kind": "press", "press": 2, "t": 57},
    "failover": {**HONEST["answer"], "kind": "answer", "press": 2, "t": 58, "ack_us": 10**6},
    "press with no gateway": {**HONEST["press"], "kind": "press", "press": 3, "t": 170},
    "without": {**HONEST["answer"], "kind": "answer", "press": 3, "t": 171},
    "room with no gateway": {"kind": "room", "session": "new", "t": 170},
    "failure": {"origin": "crash", "step": 7, "failed_s": 50, "verdict": "identical",
                "stop": {"kind": "crashed", "step": 7},
                "mark": {"step": 7, "signal": 11, "backtrace": "game.so"}},
    "ending": {"kind": "fate", "session": "s", "fate": "last_step", "step": 60},
}
UPKEEP_LIES = [
    ("widening_only_adds", "widened", {"first_step": 31}),
    ("widening_only_adds", "widened", {"first_step": 29}),
    ("what_the_release_stored_opens_after_the_upgrade", "sweep", {"code": 2, "error": "damaged"}),
    ("a_drained_recorder_is_safe_to_erase", "drained", {"elsewhere": {"kept": HOLDERS[:2]}}),
    ("a_drained_recorder_is_safe_to_erase", "drained", {"code": -9}),
    ("copies_span_zones", "answer", {"holders": ["one:1", "four:1", "four:2"]}),
    ("copies_span_zones", "kept", {"holders": ["one:1", "two:1", "four:1"]}),
    ("a_failed_sync_acknowledges_nothing", "failed_syncs", {"address": "one:1"}),
    ("a_failing_recorder_costs_a_press_under_a_second", "failover", {"ack_us": 10**6 + 1}),
    ("rooms_start_and_save_marks_with_every_gateway_down", "without", {"t": 182}),
    ("rooms_start_and_save_marks_with_every_gateway_down", "room with no gateway",
     {"session": None}),
    ("a_crash_or_hang_is_marked_and_happens_again", "failure", {"mark": None}),
    ("a_crash_or_hang_is_marked_and_happens_again", "failure", {"stop": None}),
    ("a_mark_on_the_last_step_is_saved", "ending", {"step": 61}),
]
FORGERIES = [(HONEST, *lie) for lie in LIES] + [(HONEST_UPKEEP, *lie) for lie in UPKEEP_LIES]


def verdict_on(events):
    record = [{"kind": name, "machine": 8, "t": 20, **event} for name, event in events.items()]
    return judge(record, timing=True)


def failed_checks(events):
    return verdict_on(events).failed_checks()


def is_too_few_reruns(finished: int) -> bool:
    """In a long run that also has one re-run that did not finish."""
    others = {name: event for name, event in HONEST.items() if event.get("kind") != "rerun"}
    reruns = {str(number): HONEST["fresh"] for number in range(finished)}
    verdict = verdict_on({**others, **reruns, "across": HONEST["across"]})
    return any("re-runs finished" in text for text in verdict.shortfalls)


def faults_of_the_checks():
    if not is_too_few_reruns(9_999) or is_too_few_reruns(10_000):
        yield "a long run does not count from exactly 10,000 re-runs on"
    for name in failed_checks(HONEST) | failed_checks(HONEST_UPKEEP):
        yield f"{name} fails on an honest record"
    for name in CHECKS.keys() - {name for _, name, _, _ in FORGERIES}:
        yield f"{name} has no lie to catch"
    for honest, name, target, change in FORGERIES:
        forged = copy.deepcopy(honest)
        if change is None:
            del forged[target]
        else:
            forged[target].update(change)
        if name not in failed_checks(forged):
            yield f"{name} misses the change {change} to {target}"
