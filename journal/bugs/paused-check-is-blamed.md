# A pause was blamed on a check, on a game that prints, or on a caller
Kind: verdict. State: fixed.

**Found by** a model tester, who tried to break the fix of [interruptions](killed-player-diverged.md) and of [abandoned
work](worker-runs-abandoned-work.md). The last came with that fix.

**How it showed.** A check "ran for over 5 s" after Ctrl-Z. A game "hung" while a pager held its output up. A worker that was
frozen for 17 s answered that nobody waits.

**Cause.** Each was timed by the wall clock.

**Fix.** A check has processor time. A game's sleep does not count while its output is full. A worker counts the seconds that it
has itself seen pass, and a caller that was paused asks again.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_interruptions.py::test_a_pause_is_not_a_checks_time`,
`test_a_game_that_waits_for_its_output_to_be_read_has_not_hung` and
`tests/e2e/cluster/test_worker_views.py::test_a_rerun_outlasts_a_pause_of_its_worker`, seen to fail without the fix.
