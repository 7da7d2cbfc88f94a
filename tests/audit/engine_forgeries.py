"""An honest record of the engines run, and its lies."""
import yard

DIARY = list(yard.play([yard.Row(0, 1 + step // 3, 2 + step // 3, 0, 0, 1, 0, 0)
                        for step in range(0, 480, 3)], saves=True))
STALE = list(yard.play([row._replace(price=1, tip=1) for row in DIARY], saves=True))
ABOUT = {"by": "page", "mark": "kept", "session": "s", "began": 21, "t": 22}
DIFFERS = {"verdict": "differs", "first_difference": 30, "reason": None}
IN_DOUBT = {"verdict": "inconclusive", "first_difference": None, "reason": "it reads its save"}
RERUN = {"code": 0, "verdict": "identical", "hashes": {"1": "aa", "2": "bb"}}
FIELDS = {"fields": {"id": True, "--from": True}}
KILLED = {"session": "s", "first_step": 150, "last_step": 161}  # The diary ends at step 160.
UP_TO_IT = {**KILLED, "last_step": 160, "verdict": "identical", "hashes": "0" * 8 * 11,
            "outlived_live_room": True}
TOO_SHORT = {**UP_TO_IT, "last_step": 159, "hashes": "0" * 8 * 10}
UNEXPLAINED = {**UP_TO_IT, "outlived_live_room": False}
OF_THE_CRASH = {"mark": "crash", "began": 21, "t": 22, "got": UP_TO_IT}
EDIT = {**ABOUT, "kind": "page_edit", "ticket": "mine", "problem": ""}


def totals(*steps: int) -> list[list[int]]:
    return [[step, DIARY[step - 1].total] for step in steps]


def diary_with(**change: int) -> dict[str, list[yard.Row]]:
    return {"rows": [*DIARY[:99], DIARY[99]._replace(**change), *DIARY[100:]]}


HONEST_ENGINES = {
    "boot": {"plan": {"size_name": "engines", "machines": 12, "seed": 1}, "hosts": ["one"]},
    "yard": {"session": "s", "saves": True, "threads": 4},
    "diary": {"session": "s", "rows": DIARY},
    "saved": {"session": "s", "mark": "kept", "step": 35, "origin": "press", "t": 10},
    "releasing": {"mark": "kept", "t": 30},
    "release": {"mark": "kept", "code": 0, "t": 30},
    "sight": {**ABOUT, "field": "total", "steps": [30], "seen": totals(30)},
    "history": {**ABOUT, "kind": "sight", "field": "total", "steps": None,
                "seen": totals(30, 31, 32)},
    "too late": {**ABOUT, "kind": "sight", "field": "total", "steps": [30], "seen": None,
                 "began": 35, "t": 36},
    "comparison": {**ABOUT, "steps": [25, 35], "changed_step": 30, "got": DIFFERS, "code": 1},
    "doubt": {**ABOUT, "kind": "comparison", "steps": [15, 35], "changed_step": 30,
              "got": IN_DOUBT},
    "debugged": {**ABOUT, "steps": [30, 31], "seen": totals(30, 31), "code": 0},
    "fate": {"session": "s", "fate": "kill_room"},
    "trapped": {"session": "s", "where": "before_reading"},
    "crash": {**KILLED, "kind": "saved", "mark": "crash", "step": 161, "origin": "crash"},
    "crash released": {"kind": "releasing", "mark": "crash", "t": 30},
    "rerun": {**OF_THE_CRASH, "why": "fresh", "code": 0},
    "view": {**OF_THE_CRASH, "status": 200},
    "aftermath": {**KILLED, "kind": "rerun", "why": "hold", "code": 0, "got": UP_TO_IT},
    "unread": {**ABOUT, "kind": "comparison", "steps": [150, 161], "changed_step": 161,
               "got": {**DIFFERS, "verdict": "identical", "first_difference": None}},
    "unplayed": {**ABOUT, "kind": "sight", "field": "total", "steps": [161], "seen": None},
    "search": {**ABOUT, "key": "session", "silent": 0, "found": {"kept": "s", "crash": "s"},
               "out_of_reach": []},
    "edited": {**EDIT, "rival": None, "status": 200, "shown": "mine", "stored": "mine"},
    "overtaken": {**EDIT, "rival": "hers", "status": 409, "shown": "hers", "stored": "hers",
                  "problem": "The ticket was not saved"},
    "release_by_filter": {"mark": "kept", "released": ["kept"]},
    "diagnosis": {"flaw": "race", "like": "mark", "code": 4, "verdict": "unsafe",
                  "kinds": ["race"]},
    "healthy": {"kind": "diagnosis", "flaw": "none", "like": None, "code": 0, "verdict": "safe",
                "kinds": []},
    "heirloom": {"what": "an export", "then": RERUN, "now": {**RERUN, "more": 1}},
    "changelog": {"words": ["skipped"]},
    "old_use": {"what": "batch", "now": {"code": 4, **FIELDS},
                "then": {"code": 4, "fields": {**FIELDS["fields"], "skipped": True}}},
}
ENGINE_LIES = [
    *(("jobs_and_files_give_what_one_thread_would", "diary", lie)
      for lie in (diary_with(total=1), diary_with(queue=1), diary_with(loaded=1),
                  diary_with(map_bytes=1), diary_with(step=99), {"rows": STALE})),
    *(("state_is_shown_as_the_game_logged_it", "sight", {"seen": seen})
      for seen in (totals(31), [[30, DIARY[30].total]])),
    ("state_is_shown_as_the_game_logged_it", "history", {"seen": totals(30, 32)}),
    *(("patches_of_jobs_and_grown_worlds_name_their_step", "comparison", lie)
      for lie in ({"changed_step": 29}, {"changed_step": None}, {"code": 0},
                  {"got": IN_DOUBT, "code": 5})),
    ("patches_of_jobs_and_grown_worlds_name_their_step", "yard", {"saves": False}),
    ("patches_of_jobs_and_grown_worlds_name_their_step", "doubt",
     {"got": {**IN_DOUBT, "reason": ""}}),
    *(("patches_of_jobs_and_grown_worlds_name_their_step", "unread", lie)
      for lie in ({"changed_step": 160}, {"got": IN_DOUBT})),
    *(("a_debugger_shows_the_game_from_its_step_on", "debugged", {"seen": seen})
      for seen in (totals(31, 32), totals(30, 31, 32), [[30, DIARY[30].total]])),
    *(("a_debugger_plays_on_to_the_last_step", "debugged", lie)
      for lie in ({"seen": totals(30)}, {"code": -9})),
    *((name, target, {"got": got}) for got in (TOO_SHORT, UNEXPLAINED) for name, target in (
        ("a_room_killed_in_a_step_reruns_into_it_or_up_to_it", "rerun"),
        ("marks_rerun_all_that_was_acknowledged", "rerun"),
        ("the_api_reruns_a_held_mark", "view"),
        ("a_follow_up_hold_that_is_shown_reruns", "aftermath"))),
    ("a_room_killed_in_a_step_reruns_into_it_or_up_to_it", "crash", {"step": 160}),
    ("a_room_killed_in_a_step_reruns_into_it_or_up_to_it", "trapped", {"where": "after_reading"}),
    ("marks_rerun_all_that_was_acknowledged", "fate", {"fate": "plain"}),
    ("marks_rerun_all_that_was_acknowledged", "diary",
     {"rows": [*DIARY, DIARY[-1]._replace(step=161)]}),
    ("the_page_opens_a_held_mark", "sight", {"seen": None}),
    ("the_page_opens_a_held_mark", "unplayed", {"steps": [160]}),
    ("the_page_never_denies_a_held_mark", "sight", {"seen": None, "error": "There is no mark"}),
    ("the_page_shows_nothing_of_a_released_mark", "too late", {"seen": totals(30)}),
    *(("a_search_finds_what_matches_and_nothing_else", "search", {"found": found})
      for found in ({}, {"kept": "s", "stray": "t"})),
    ("a_search_finds_no_released_mark", "search", {"began": 35, "t": 36}),
    *(("the_page_saves_an_edit_unless_another_came_first", "edited", lie)
      for lie in ({"status": 409}, {"stored": ""}, {"rival": "hers"})),
    *(("the_page_saves_an_edit_unless_another_came_first", "overtaken", lie)
      for lie in ({"stored": "mine"}, {"shown": "mine"}, {"problem": ""})),
    ("a_release_by_filter_takes_only_what_matches", "release_by_filter",
     {"released": ["kept", "stray"]}),
    *(("the_doctor_finds_each_flaw_and_no_other", "diagnosis", lie)
      for lie in ({"code": 0, "verdict": "safe", "kinds": []}, {"kinds": ["crash"]},
                  {"code": -11})),
    *(("the_doctor_finds_each_flaw_and_no_other", "healthy", lie)
      for lie in ({"kinds": ["kept_action"]}, {"code": 2, "verdict": "error"})),
    *(("the_releases_folders_and_exports_open_whole", "heirloom", lie)
      for lie in ({"now": {**RERUN, "hashes": {"2": "bb"}}}, {"now": {"code": 2}},
                  {"now": {**RERUN, "hashes": {"1": "aa", "2": "bc"}}},
                  {"then": {"code": 2}, "now": {"code": 2}})),
    *(("what_the_releases_manual_teaches_still_works", "old_use", {"now": now})
      for now in ({"code": 0, **FIELDS}, {"code": 4, "fields": {"id": True}})),
    ("what_the_releases_manual_teaches_still_works", "changelog", {"words": []}),
]
