# A rebase accepts a build that has mended the marked failure, if an earlier one stays
Kind: wrong answer. State: fixed.

**Found by** a model tester (`rebase-loses-marked-failure`). Another model wrote its test.

**How it showed.** The check failed twice in the window. `rebase` exited 0 for a build that had only the first failure.

**Cause.** `judge` in `src/rerun/rebase/rebase.cpp` compares only the first failures.

**Fix.** The marked failure is chosen as a proof chooses it. If it is not the first, the build must fail in that step too, or nearer to it than halfway to the next failure on either side. The exact step was not asked for, since a tuning moves the later of many failures. So a build that changes the rhythm of one that recurs may be refused (`test_a_failure_that_recurs_may_have_another_rhythm`, expected to fail). Allowing for that [accepted a mended build](rebase-accepts-fixed-build.md).

**Cost.** Two more plays of the window, if the check fails more than once and the builds play differently.

**Test.** `test_a_build_that_mends_only_the_marked_failure_is_refused` in `tests/e2e/patch/test_rebased_guesses.py`.
