# A patch that crashes, or whose check errs, in other plays was proved
Kind: verdict. State: fixed.

**Found by** a model tester, with small games whose plain builds gave the truth.

**How it showed.** "Proved ... in 48 other plays" for a patch that segfaulted in step 200 of the recorded session, and for half a
fix whose check raised an error (`%d` of -2.5) just where it failed.

**Cause.** Unless the bug was itself a crash, a stop or a Lua error in another play gave an empty result, and every play that was
not cut short was counted as passed.

**Fix.** Each play now has one ending (`src/rerun/trial/play.hpp`). A stop fails the patch, unless the original stops in that step
of that play too; among the many short plays an earlier stop of the original also sets the play aside, and another is drawn. From
step 0 a stop always fails it. An error in the check blocks the proof. Only plays that put the patch to the test are counted.

**Cost.** A check that fits only the recording, and errs in other plays, is now `inconclusive`. A check that seldom applies takes
up to 240 plays.

**Test.** `tests/e2e/checks/test_other_plays.py::test_a_fix_that_brings_a_crash_is_not_proved` and
`test_an_error_in_the_check_is_no_pass`, seen to fail without the fix.
