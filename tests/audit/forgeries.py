"""Small honest records, and for each check at least one lie that it must catch."""
from bank_forgeries import BANK_LIES, HONEST_BANK, PIECES
from change_forgeries import CHANGE_LIES, HONEST_CHANGES
from engine_forgeries import ENGINE_LIES, HONEST_ENGINES
from feature_forgeries import FEATURE_LIES, honest_features

HASHES = "".join(f"{step:08x}" for step in range(61))
HOSTS = ["one", "two", "three", "four"]
HOLDERS = ["one:1", "two:1", "three:1"]
WINDOW = {"session": "s", "first_step": 30, "last_step": 60}
IDENTICAL = {**WINDOW, "verdict": "identical", "hashes": HASHES[30 * 8:], "full_hash": HASHES[-8:]}
SHOT = {"client": 1, "step": 5, "image": "picture"}
LISTED = {"kind": "listed", "session": "s", "step": 60, "origin": "press", "state": "held",
          "holders": HOLDERS, "proof": "verified", "ticket": "new"}
STATUS = {"kind": "status", "held_bytes": 9, "share_bytes": 10, "evicted_bytes": 1,
          "copied_holds": 1}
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
               "holders": HOLDERS, "ack_us": 9},
    "answers_awaited": {"session": "s"},
    "saved": {**WINDOW, "mark": "kept", "step": 60, "origin": "press"},
    "fresh": {**RERUN, "why": "fresh"},
    "sweep": {**RERUN, "why": "sweep"},
    "flooder": {"kind": "answer", "session": "torn", "press": 11, "refused": "flooding", "t": 25,
                "ack_us": 9, "text": "the share is full; release some marks"},
    "filling": {**STATUS, "held_bytes": 4, "t": 25},
    "patched": {**RERUN, "why": "patched", "code": 1, "changed_step": 40,
                "got": {**WINDOW, "verdict": "differs", "first_difference": 40}},
    "crashing": {**RERUN, "why": "patched", "mark": "crash", "code": 1, "changed_step": None,
                 "got": {**WINDOW, "session": "killed", "verdict": "crashed", "stop_step": 60}},
    "fatal": {"kind": "fate", "session": "killed", "fate": "crash", "step": 60, "t": 19},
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
    "torn room": {"kind": "room", "session": "torn", "todays": True, "flags": "--lose-log-at 9"},
    "lost_log": {"session": "torn", "step": 9},
    "across": {"kind": "rerun", "why": "steps", "session": "torn", "first_step": 5,
               "last_step": 12, "code": 3, "got": {}, "error": "the log has a gap"},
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
    ("unhashed_steps_are_labelled", "steps", {"hashes": HASHES.replace("0000002a", "--------")}),
    ("marks_rerun_all_that_was_acknowledged", "saved", {"first_step": 29}),
    ("marks_rerun_all_that_was_acknowledged", "fresh", {"code": 3}),
    ("marks_rerun_all_that_was_acknowledged", "fresh", {"code": 2, "error": "there is no mark"}),
    ("marks_outlive_faults_and_eviction", "sweep", {"code": 2, "error": "no intact copy"}),
    ("marks_outlive_faults_and_eviction", "sweep", None),
    ("marks_have_three_copies", "answer", {"holders": ["one:1", "two:1", "two:2"]}),
    ("marks_have_three_copies", "kept", {"holders": HOLDERS[:2]}),
    ("marks_open_whenever_a_copy_is_in_reach", "fresh", {"code": 2, "error": "timed out"}),
    ("marks_open_whenever_a_copy_is_in_reach", "fresh",
     {"code": 3, "is_written": True, "began": 900, "t": 901}),  # No fault explains its gap.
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
    ("only_a_gap_is_called_one", "torn room", {"flags": ""}),
    ("faults_make_no_gap", "answer", {"shortened": "gap"}),
    ("patches_are_reported_at_their_first_step", "patched", {"changed_step": 39}),
    ("patches_are_reported_at_their_first_step", "patched", {"changed_step": None}),
    ("patches_are_reported_at_their_first_step", "crashing", {"changed_step": 40}),
    ("patches_are_reported_at_their_first_step", "crashing",
     {"got": {**WINDOW, "verdict": "crashed", "stop_step": 60}}),
    ("a_full_share_refuses_clearly", "full", {"text": "error 28"}),
    ("a_share_with_room_refuses_nothing", "status", {"held_bytes": 7}),
    ("a_share_with_room_refuses_nothing", "full", {"refused": "flooding"}),
    ("a_share_with_room_refuses_nothing", "filling", {"held_bytes": 3}),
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
    ("no_gateway_lists_a_released_mark", "list", {"marks": "kept gone", "stale_s": 1}),
    ("a_released_mark_does_not_open", "reopen", {"code": 0}),
    ("reruns_equal_the_live_room", "fresh",
     {"code": 5, "got": {**IDENTICAL, "verdict": "inconclusive"}}),
    ("a_released_mark_does_not_open", "reopen",
     {"code": 0, "unconfirmed": True, "began": 300, "t": 301}),
    ("a_list_is_whole_or_says_who_is_silent", "list", {"marks": ""}),
]

TOO_OLD = {"mark": "kept", "machine": 7, "began": 21, "t": 22, "code": 2,
           "got": {"verdict": "error"}, "error": "this tickrec reads 1; upgrade it"}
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
    "old export": {**RERUN, "why": "old export", "mark": None, "exported": "kept"},
    "old rerun": {**TOO_OLD, "kind": "rerun", "why": "found"},
    "old question": {**TOO_OLD, "kind": "question", "command": "inspect"},
    "old visit": {**TOO_OLD, "kind": "visit", "who": "engineer", "act": "rerun"},
}
UPKEEP_LIES = [
    *((name, target, lie)
      for name, old in (("marks_open_whenever_a_copy_is_in_reach", "old rerun"),
                        ("questions_about_a_held_mark_are_answered", "old question"),
                        ("a_fitting_token_is_let_in", "old visit"))
      for target, lie in ((old, {"machine": 8}), (old, {"error": "damaged"}),
                          ("room", {"todays": False}))),
    ("widening_only_adds", "widened", {"first_step": 31}),
    ("widening_only_adds", "widened", {"first_step": 29}),
    ("what_the_release_stored_opens_after_the_upgrade", "sweep", {"code": 2, "error": "damaged"}),
    ("a_drained_recorder_is_safe_to_erase", "drained", {"elsewhere": {"kept": HOLDERS[:2]}}),
    ("a_drained_recorder_is_safe_to_erase", "drained", {"code": -9}),
    *(("what_the_release_exported_opens_after_the_upgrade", "old export", lie)
      for lie in ({"code": 2}, {"got": {**IDENTICAL, "first_step": 31}})),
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

ASKED = {"kind": "question", "mark": "kept", "began": 21, "t": 22}
FILLER = {"kind": "room", "flags": "--unique-percent 100"}
EVICTED = {"kind": "evicted", "recorder": 1}
INPUTS = {"1 7": ["arrived", 43], "1 8": ["lost", None], "2 7": ["late", 44]}
HONEST_REVIEW = {
    **HONEST,
    "room": {**HONEST["room"], "t": 4},
    "steps since": {**HONEST["steps"], "kind": "steps", "first_step": 61, "hashes": "", "t": 10},
    "last steps": {**HONEST["steps"], "kind": "steps", "first_step": 61, "hashes": HASHES, "t": 30},
    "unmarked": {**RERUN, **WINDOW, "why": "steps", "mark": None, "error": ""},
    "status": {**STATUS, "t": 100},
    "holds": {"mark": "kept", "holds": [["window", 30, 60], ["aftermath", 60, 121]]},
    "hold": {**RERUN, **WINDOW, "why": "hold", "mark": None},
    "old filler": {**FILLER, "session": "old", "t": 5},
    "new filler": {**FILLER, "session": "new", "t": 25},
    "first to go": {**EVICTED, "session": "old"},
    "next to go": {**EVICTED, "session": "new"},
    "copied filler": {**FILLER, "session": "copied", "t": 40},
    "placed": {"session": "copied", "recorders": ["one:1"]},
    "newest filler": {**FILLER, "session": "newest", "t": 60},
    "before the copy came": {**EVICTED, "session": "newest", "machine": 2, "t": 79},
    "late copy": {**EVICTED, "session": "copied", "machine": 2, "t": 80},
    "heavy": {"session": "s", "recorded_us": [500, 2300, 9000], "unrecorded_us": [300, 300, 2301]},
    "prove": {**ASKED, "command": "prove", "case": "cured", "code": 0,
              "got": {"verdict": "proved"}},
    "batch": {**ASKED, "command": "batch", "case": "dodged", "code": 4,
              "got": {"verdict": "failed"}},
    "old batch": {**ASKED, "command": "batch", "case": "cured", "code": 2,
                  "got": {"verdict": "error"}, "todays": False, "error": "no worker is up"},
    "find": {**ASKED, "command": "find", "step": 40, "code": 4,
             "got": {"verdict": "found", "step": 40}},
    "inputs": {"last_step": 60, "foreign": 0, "sent": INPUTS,
               "applied": {"1 7": [43, False], "2 7": [44, True]}},
}
REVIEW_LIES = [
    ("a_follow_up_hold_that_is_shown_reruns", "hold", {"code": 3}),
    ("a_calm_mark_gets_its_aftermath", "holds", {"holds": [["aftermath", 60, 120]]}),
    ("a_live_rooms_last_40_s_are_kept", "unmarked", {"code": 3}),
    ("the_oldest_history_is_evicted_first", "old filler", {"t": 36}),
    ("the_oldest_history_is_evicted_first", "placed", {"recorders": ["three:1"]}),
    ("heavy_rooms_have_no_more_slow_steps_than_unrecorded", "heavy",
     {"recorded_us": [500, 2301, 9000]}),
    ("heavy_rooms_hash_nine_steps_in_ten", "last steps", {"hashes": "-" * 13 * 8 + HASHES[104:]}),
    ("proofs_and_batches_give_the_right_verdict", "prove", {"case": "passed only before"}),
    ("proofs_and_batches_give_the_right_verdict", "batch", {"code": 0}),
    *(("proofs_and_batches_give_the_right_verdict", "old batch", {"got": {}, **lie})
      for lie in ({"todays": True}, {"error": "a bad call"})),
    *(("questions_about_a_held_mark_are_answered", "old batch", lie)
      for lie in ({"todays": True}, {"error": "a bad call"})),
    ("a_batch_that_could_not_run_exits_125", "batch", {"code": 2, "got": {"verdict": "error"}}),
    ("hidden_state_is_shown_at_its_step", "find", {"step": 39}),
    ("questions_about_a_held_mark_are_answered", "prove", {"code": 3}),
    *(("inputs_are_called_late_or_lost_as_the_log_shows", "inputs", {"sent": {**INPUTS, **lie}})
      for lie in ({"1 7": ["lost", None]}, {"1 7": ["arrived", 42]}, {"1 8": ["arrived", 60]},
                  {"2 7": ["arrived", 44]})),
    ("inputs_are_called_late_or_lost_as_the_log_shows", "inputs", {"foreign": 1}),
]

VISIT = {"kind": "visit", "act": "read", "began": 21, "t": 22}
LIMIT = {"kind": "limit", "name": "tag", "limit": 256, "todays": False}
HONEST_ACCESS = {
    **HONEST,
    "engineer": {**VISIT, "who": "engineer", "status": 200},
    "no quorum": {**VISIT, "who": "engineer", "act": "edit", "mark": "kept", "began": 155, "t": 156,
                  "status": 503, "error": "the ledger needs 5 of its 6 keepers"},
    "stranger": {**VISIT, "who": "stranger", "code": 2},
    "expired room": {**VISIT, "who": "expired", "act": "record", "saved": False},
    "after": {**VISIT, "who": "revoked", "status": 401},
    "change_in_outage": {"tries": [{"code": 2, "ended": 15}], "back_s": 16, "later_status": 200},
    "at the limit": {**LIMIT, "size": 256, "code": 0},
    "past it": {**LIMIT, "size": 257, "code": 2, "error": "the limit is 256"},
    "old search": {**LIMIT, "name": "search", "size": 256, "code": 2, "error": "the limit is 256"},
    "malformed": {"status": 400, "cause": "invalid"},
    "burst": {"began": 19, "answered": 1200, "status": 429, "others_status": 200},
    "pages": {**LIST, "kind": "pages", "began": 30, "t": 31},
    "view": {"mark": "kept", "began": 21, "t": 22, "status": 200, "got": IDENTICAL},
}
ACCESS_LIES = [
    ("only_a_fitting_token_is_let_in", "stranger", {"code": 0}),
    ("only_a_fitting_token_is_let_in", "engineer", {"act": "drain"}),
    ("only_a_fitting_token_is_let_in", "engineer", {"who": "room"}),
    ("only_a_fitting_token_is_let_in", "expired room", {"saved": True}),
    ("a_fitting_token_is_let_in", "engineer", {"status": 401}),
    *(("a_fitting_token_is_let_in", "no quorum", lie)
      for lie in ({"began": 21, "t": 22}, {"error": "timed out"}, {"act": "read"})),
    ("a_revoked_token_stays_out", "after", {"status": 200}),
    ("a_revoked_token_stays_out", "after", {"status": 503, "error": "it may take effect"}),
    *(("a_gateway_that_hears_too_few_changes_nothing", "change_in_outage", lie)
      for lie in ({"later_status": 401}, {"tries": [{"code": 0, "ended": 15}]})),
    ("limits_are_where_the_manual_says", "at the limit", {"code": 2, "error": "the limit is 256"}),
    ("limits_are_where_the_manual_says", "old search", {"todays": True}),
    ("limits_are_where_the_manual_says", "past it", {"code": 0}),
    ("limits_are_where_the_manual_says", "past it", {"error": "too long"}),
    ("malformed_requests_are_refused", "malformed", {"status": 200}),
    ("a_token_is_held_to_its_own_rate", "burst", {"answered": 1202}),
    ("a_token_is_held_to_its_own_rate", "burst", {"answered": 999}),
    ("a_token_is_held_to_its_own_rate", "burst", {"others_status": 429}),
    ("pages_repeat_nothing", "pages", {"marks": "kept kept"}),
    ("a_list_is_whole_or_says_who_is_silent", "pages", {"marks": ""}),
    ("the_api_reruns_a_held_mark", "view", {"status": 404}),
    ("the_api_reruns_a_held_mark", "view", {"got": {**IDENTICAL, "first_step": 31}}),
]

# With seed 1, the outage run's last three machines down are 1, 4 and 0.
ALONE = {**RERUN, "why": "probe", "began": 135, "t": 136, "error": ""}
TIMES = {f"{command} {began}": {"kind": "timed", "command": command, "code": 0, "began": began,
                                "t": began + 0.1}
         for command in ("rerun", "control") for began in (20, 90)}
FOOTPRINT = {"kind": "footprint", "role": "gateway", "connections": 10, "peers": 11, "heap_kb": 1}
NOTHING = dict.fromkeys(("verdict", "first_step", "last_step", "step", "unverified_steps",
                         "verified", "inconclusive", "first_difference", "explained"))
OPENED = {**NOTHING, "first_step": 0, "last_step": 2, "unverified_steps": [[2, 2]]}
BLIND = {"kind": "window", "mark": "blind", "began": 60, "t": 61, "code": 0, "asked": [0, 2]}
DOUBTED = {"kind": "verdict", "command": "rerun", "began": 70, "t": 71, "code": 5,
           "got": {**NOTHING, "verdict": "inconclusive", "explained": True}}
HONEST_OUTAGE = {
    **HONEST, **TIMES,
    "boot": {"plan": {"size_name": "outage", "machines": 12, "seed": 1},
             "hosts": ["one", "two", "four", "five", "three"]},
    "status": STATUS,
    "calm again": {**STATUS, "t": 90},
    "alone": ALONE,
    "full alone": {**HONEST["full"], "press": 2, "t": 171},
    "all back": {**STATUS, "held_bytes": 54, "share_bytes": 100, "t": 173},
    "born alone": {**HONEST["later"], "mark": "new", "t": 133},
    "its release": {"kind": "releasing", "mark": "new", "t": 179},
    "repaired": {**HONEST["repaired"], "marks": "kept later new"},
    "new alone": {**ALONE, "mark": "new"},
    "reopen alone": {"kind": "reopen", "mark": "gone", "began": 135, "t": 136, "code": 2,
                     "error": "it was released by someone"},
    "gateway before": FOOTPRINT,
    "gateway after": {**FOOTPRINT, "connections": 60, "t": 90},
    "uplink": {**FOOTPRINT, "role": "uplink"},
    "stranded": {"uplink_was_gone": True, "answered": 0, "pressed": 5, "crashed": 9,
                 "marks": {"press": [0, 5], "crash": [0, 9]}},
    "blind steps": {**HONEST["steps"], "kind": "steps", "session": "b",
                    "hashes": HASHES[:16] + "-" * 8},
    "blind mark": {**HONEST["later"], "mark": "blind", "session": "b", "t": 59},
    "blind release": {"kind": "releasing", "mark": "blind", "t": 62},
    "blind press": {"kind": "press", "session": "b", "press": 1, "lead_steps": 2, "t": 59},
    "blind answer": {**HONEST["answer"], "kind": "answer", "session": "b", "mark": "blind",
                     "step": 2, "shortened": "unhashed", "text": "no hash", "t": 59},
    "whole": {**BLIND, "command": "history", "got": OPENED},
    "sight": {**BLIND, "command": "inspect", "got": {**NOTHING, "step": 2, "verified": False}},
    "no start": {**DOUBTED, "case": "fewer drones", "has_its_start": False},
    "luck": {**DOUBTED, "command": "prove", "case": "luck"},
    "playtest": {"session": "p", "game": "brawl", "shape": "--world-mb 40",
                 "added_us": [2001] * 9 + [2000] * 99},
    "playtest steps": {**HONEST["steps"], "kind": "steps", "session": "p"},
    "playtest fate": {"kind": "fate", "session": "p", "fate": "playtest"},
    "playtest answer": {**HONEST["answer"], "kind": "answer", "session": "p", "mark": "p"},
}
OUTAGE_LIES = [
    *((name, "alone", {"code": 2}) for name in ("marks_rerun_with_every_gateway_down",
                                                "a_mark_that_repair_moved_reruns_with_no_gateway")),
    ("a_share_with_room_refuses_nothing", "all back", {"held_bytes": 53}),
    ("a_rerun_waits_for_no_gateway", "alone", {"t": 140}),
    ("a_mark_saved_with_no_gateway_reruns_before_one_is_back", "new alone", {"code": 2}),
    ("a_released_mark_is_called_that_with_no_gateway", "reopen alone", {"error": "there is no"}),
    *((name, "rerun 90", lie) for lie in ({"t": 90.126}, {"code": 2})
      for name in ("an_overload_ends_with_its_cause",
                   "commands_are_no_slower_after_thousands_of_releases")),
    ("an_overload_orders_no_copy", "calm again", {"copied_holds": 2}),
    ("servers_keep_no_connections_of_callers_that_have_gone", "gateway after", {"connections": 61}),
    ("a_room_calls_under_half_the_fleet", "uplink", {"peers": 12}),
    *(("a_crash_in_an_outage_outlives_its_uplink", "stranded", {"marks": marks})
      for marks in ({"press": [0, 5]}, {"crash": [0, 9]}, {"press": [0, 5], "crash": [0, 8]})),
    *(("an_unhashed_step_never_costs_the_window", "whole", lie)
      for lie in ({"got": {**OPENED, "last_step": 1}}, {"got": {**OPENED, "unverified_steps": []}},
                  {"got": NOTHING, "code": 3, "began": 70, "t": 71}, {"changed_step": 2})),
    *(("an_unhashed_step_never_costs_the_window", "sight", {"got": {**NOTHING, **lie}})
      for lie in ({"step": 1, "verified": False}, {"step": 2, "verified": True})),
    ("only_an_unhashed_step_is_called_one", "blind steps", {"hashes": HASHES}),
    *(("a_verdict_is_true_of_the_whole_patch_or_inconclusive", "no start", lie)
      for lie in ({"code": 0, "got": {**NOTHING, "verdict": "identical"}}, {"code": 3},
                  {"code": 1, "got": {**NOTHING, "verdict": "differs", "first_difference": 41}},
                  {"got": {**NOTHING, "verdict": "inconclusive"}}, {"has_its_start": True})),
    ("a_pass_by_luck_is_inconclusive", "luck",
     {"code": 0, "got": {**NOTHING, "verdict": "proved"}}),
    ("playtests_hash_every_step", "playtest steps", {"hashes": "-" * 8 + HASHES[8:]}),
    ("playtests_presses_are_saved_in_full", "playtest answer", {"shortened": "unhashed"}),
    ("recording_adds_at_most_2_ms_in_playtests", "playtest", {"added_us": [2001] * 10}),
]

HONEST_WITH_CHANGES = {
    **HONEST, **HONEST_CHANGES, "restored": {**RERUN, "why": "restored"},
    "boot": {"plan": {"size_name": "changes", "machines": 12, "seed": 1}, "hosts": HOSTS}}

HONEST_SERVERS = {**HONEST, **HONEST_BANK,
                  "split": {**RERUN, "why": "mark", "got": {**IDENTICAL, "pieces": PIECES}}}
SERVER_LIES = [
    *BANK_LIES,
    *(("the_pieces_of_a_placed_rerun_play_every_step", "split",
       {"got": {**IDENTICAL, "pieces": pieces}})
      for pieces in (PIECES[:1], PIECES[1:], [PIECES[0], {**PIECES[1], "first_step": 46}]))]

HONEST_FEATURES = {
    **HONEST, **honest_features(IDENTICAL),
    "boot": {"plan": {"size_name": "features", "machines": 12, "seed": 1}, "hosts": HOSTS},
    "release": {**HONEST["release"], "began": 19, "mark": "later", "t": 279},
    "kept": {**HONEST["kept"], "holders": HOLDERS[:1], "cold_copies": 2}}
del HONEST_FEATURES["reopen"]

RECORDS = [(HONEST, LIES), (HONEST_UPKEEP, UPKEEP_LIES), (HONEST_REVIEW, REVIEW_LIES),
           (HONEST_ACCESS, ACCESS_LIES), (HONEST_OUTAGE, OUTAGE_LIES),
           (HONEST_ENGINES, ENGINE_LIES), (HONEST_WITH_CHANGES, CHANGE_LIES),
           (HONEST_SERVERS, SERVER_LIES), (HONEST_FEATURES, FEATURE_LIES)]
FORGERIES = [(honest, *lie) for honest, lies in RECORDS for lie in lies]
