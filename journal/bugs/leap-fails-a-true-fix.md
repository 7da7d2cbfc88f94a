# A true fix failed in a room whose step number had leapt over the end of a timer
Kind: verdict. State: fixed.

**Found by** a model tester, who tried to break the fix of [bugs that are put off](bug-put-off.md), which caused it.

**How it showed.** A buff ends by `n == until`. After the leap it never ended, both builds failed in the step of the bug, and the
fix was inconclusive.

**Cause.** No room skips a step.

**Fix.** When the leap fails, the shortest that does so is found by halving. The patch is excused if it passes once the bug comes
in that same step but the play starts one step sooner, and so plays the step that was skipped. A patch that only puts the bug off
fails either way.

**Cost.** 25 more short plays, only for a patch that fails the leap.

**Test.** `tests/e2e/checks/test_other_plays.py::test_a_fix_is_not_failed_for_a_timer_whose_end_was_leapt_over`, seen to fail without the
fix.
