# A rebase accepts a build that has mended a cause from before the window
Kind: wrong answer. State: open.

**Found by** a model tester (`rebase-keeps-latent-cause`). Another model wrote its test.

**How it showed.** A flag stuck before the window, and did harm inside it. `rebase` accepted a build with the fix. In the tester's case, `batch` of the true fix exited 0 on the old mark and 4 on the rebased one.

**Cause.** The converted world keeps the stuck flag. `why_bug_is_lost` in `src/rerun/rebase/rebase.cpp` sees only a check that fails in the first step.

**Fix.** None was tried. The first try would be to play the new build from step 0 where the start is kept, and to refuse if it does not fail there.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_rebases.py`: `test_a_build_that_mends_a_cause_from_before_the_window_is_refused`.
