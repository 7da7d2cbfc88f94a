"""What the servers run adds to an honest record, and lies that its checks must catch."""
REPLY = {"kind": "bank_reply", "bank": "b", "press": 0}
ASKED = {"kind": "bank_question", "bank": "b", "press": 1, "mark": "m", "code": 0, "began": 19}
WINDOW = {"verdict": "identical", "first_step": 0, "last_step": 40}
PATCH = {**ASKED, "question": "patch", "first_step": 20, "rebased": False, "code": 1}
GRAFTED = {"verdict": "differs", "method": "graft", "difference": [30, "120", "100"]}
PIECES = [{"first_step": 30, "last_step": 45, "tries": 1},
          {"first_step": 45, "last_step": 60, "tries": 2}]

HONEST_BANK = {
    "first excess": {**REPLY, "step": 10, "balance": 110},
    "halved": {**REPLY, "step": 15, "balance": 55},
    "second excess": {**REPLY, "step": 30, "balance": 120},
    "complaint": {**REPLY, "step": 40, "balance": 120, "press": 1},
    "bank_answer": {"bank": "b", "press": 1, "mark": "m", "text": "Saved as m."},
    "bank_closed": {"bank": "b"},
    "bank sweep": {**ASKED, "question": "sweep", "got": WINDOW},
    "balance": {**ASKED, "question": "inspect", "step": 29, "got": {"value": 55}},
    "graft": {**PATCH, "build": "FIXED", "got": GRAFTED},
    "reshaped": {**PATCH, "build": "WIDER-FIXED",
                 "got": {**GRAFTED, "method": "from_step_0", "difference": [10, "110", "100"]}},
    "rebase": {**ASKED, "question": "rebase", "got": {"evidence": "same_play", "last_step": 40}},
    "bank proof": {**ASKED, "question": "prove", "build": "FIXED", "first_step": 20,
                   "got": {"verdict": "proved"}},
}

BANK_LIES = [
    *(("a_servers_press_is_answered_and_its_mark_lasts", *lie) for lie in (
        ("bank_answer", None), ("bank_answer", {"mark": None}), ("bank sweep", {"code": 2}))),
    *(("a_server_reruns_as_its_client_saw_it", *lie) for lie in (
        ("bank sweep", {"got": {**WINDOW, "verdict": "diverged"}}),
        ("bank sweep", {"got": {**WINDOW, "first_step": 1}}),
        ("bank sweep", {"got": {**WINDOW, "last_step": 39}}),
        ("balance", {"step": 30}))),
    *(("a_patch_is_grafted_if_it_can_be_and_names_its_step", *lie) for lie in (
        ("graft", {"got": {"verdict": "identical", "method": "graft"}}),
        ("graft", {"got": {"verdict": "inconclusive", "doubt": "cannot_start"}}),
        ("graft", {"got": {**GRAFTED, "difference": [31, "120", "100"]}}),
        ("graft", {"got": {**GRAFTED, "method": "from_step_0"}}),
        ("graft", {"build": "HARMLESS"}),
        ("reshaped", {"got": GRAFTED}))),
    ("a_mark_is_rebased_onto_a_build_that_plays_the_same", "rebase", {"code": 5}),
    ("only_a_servers_true_fix_is_proved", "bank proof", {"build": "HARMLESS"}),
    ("only_a_servers_true_fix_is_proved", "bank proof", {"got": {"verdict": "inconclusive"}}),
    ("questions_about_a_server_are_answered", "graft", {"code": 2}),
]
