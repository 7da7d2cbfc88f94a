# A rebase accepts a build that has mended the marked failure, if an earlier one stays
Kind: wrong answer. State: open.

**Found by** a model tester (`rebase-loses-marked-failure`). Another model wrote its test.

**How it showed.** The check failed twice in the window. `rebase` exited 0 for a build that had only the first failure.

**Cause.** `judge` in `src/rerun/rebase/rebase.cpp` compares only the first failures.

**Fix.** None was tried. The first try would be to ask that the new build also fails where the marked failure begins.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_rebases.py`: `test_a_build_that_mends_only_the_marked_failure_is_refused`.
