"""What the changes run adds to an honest record, and lies that its checks must catch."""
CHANGE = {"kind": "triage", "mark": "kept", "effect": True, "status": 200}
EDIT = {**CHANGE, "act": "edit", "was": None, "new_status": "open"}
READ = {**CHANGE, "act": "read", "confirmed": True}

HONEST_CHANGES = {
    "fix": {**EDIT, "ticket": "a", "new_status": "fixed", "began": 60, "t": 60.1},
    "given up": {**EDIT, "ticket": "late", "effect": None, "status": 0, "began": 130, "t": 133},
    "reopen it": {**EDIT, "ticket": "b", "was": "a", "began": 134, "t": 136},
    "loser": {**EDIT, "ticket": "c", "was": "a", "effect": False, "began": 135, "t": 136},
    "meanwhile": {**READ, "shown": ["a", "fixed", False], "began": 135, "t": 137},
    "by status": {**CHANGE, "act": "release_if_fixed", "effect": False, "began": 138, "t": 139},
    "by id": {**CHANGE, "act": "release", "effect": None, "began": 140, "t": 141},
    "binned": {**READ, "shown": ["b", "open", True], "began": 142, "t": 143},
    "undo": {**CHANGE, "act": "restore", "began": 144, "t": 145},
    "at last": {**READ, "shown": ["b", "open", False], "began": 146, "t": 147},
    "repeat": {"status": 409, "first_status": 409},
    "cloned": {},
}

CHANGE_LIES = [
    *(("changes_and_reads_are_linearizable", *lie) for lie in (
        ("at last", {"shown": ["a", "fixed", False]}),
        ("at last", {"shown": ["late", "open", False]}),
        ("at last", {"shown": ["c", "open", False]}),
        ("at last", {"shown": ["b", "fixed", False]}),
        ("at last", {"shown": ["b", "open", True]}),
        ("meanwhile", {"began": 136.5}),
        ("loser", {"effect": True}),
        ("by status", {"effect": True}),
        ("by id", {"effect": False}))),
    ("no_contested_mark_runs_out_of_edits", "loser", {"error": "a mark takes up to 1000 edits"}),
    ("a_repeat_gets_the_first_answer", "repeat", {"status": 200}),
    ("a_mark_comes_back_whole_from_the_bin", "restored", None),
    ("a_mark_comes_back_whole_from_the_bin", "restored", {"code": 2, "error": ""}),
    ("a_copy_of_a_recorder_takes_no_mark_and_no_seat", "answer",
     {"holders": ["one:1", "two:1", "three:7418"]}),
    ("a_copy_of_a_recorder_takes_no_mark_and_no_seat", "repeat",
     {"kind": "status", "keepers": ["one:7418"], "held_bytes": 9, "share_bytes": 10,
      "evicted_bytes": 1}),
    ("one_failing_keeper_delays_no_edit_by_two_seconds", "fix", {"t": 62.1}),
    ("one_failing_keeper_delays_no_edit_by_two_seconds", "fix", {"status": 503}),
]
