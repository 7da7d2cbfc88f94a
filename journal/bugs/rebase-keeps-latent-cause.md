# A rebase accepts a build that has mended a cause from before the window
Kind: wrong answer. State: partly fixed.

**Found by** a model tester (`rebase-keeps-latent-cause`). Another model wrote its test.

**How it showed.** A flag stuck before the window, and did harm inside it. `rebase` accepted a build with the fix. In the tester's case, `batch` of the true fix exited 0 on the old mark and 4 on the rebased one.

**Cause.** The converted world keeps the stuck flag. `why_bug_is_lost` in `src/rerun/rebase/rebase.cpp` sees only a check that fails in the first step.

**Fix.** The build plays from step 0 ([the design](../own-world-in-a-rebase.md)). It is refused if it passes there with the live room's messages, and has changed nothing in set-up or in the window. `--from` overrules that.

The true fix also failed on a mark that was rebased to an unfixed build, since the new mark had only the window. It now keeps the build's own play from step 0, where its world is that play's.

**What is left.** A build that mends the cause and also tunes the window is accepted, with a line that says that its own play does not meet the bug. Refusing those too was considered. But `wind += 3` in place of `wind += 1` steps over the value that arms a bug, in `tests/e2e/patch/test_rebased_values.py`, and that build still has the bug. It passes and fails from the same worlds as a fix does, so no play tells them apart. With the start gone, nothing can be played. A mark that keeps a converted world has no start either, so such a fix fails on it, as on any mark without one.

**Cost.** A build whose only change is a tuning before the window, and which then misses the bug with the same messages, needs `--from`. A new mark with its start is larger by that log and one checkpoint, and takes two more plays of the session to write and to verify.

**Test.** `test_a_build_that_mends_a_cause_from_before_the_window_is_refused` and `test_such_a_fix_passes_on_the_rebased_mark` in `tests/e2e/patch/test_rebased_guesses.py`. `test_so_is_one_that_is_tuned_as_well` is expected to fail.
