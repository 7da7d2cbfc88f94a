# With `--step`, "No difference" was said though earlier steps were untried
Kind: verdict. State: fixed.

**Found by** reading the fix of [changes before the window](change-before-the-window.md).

**How it showed.** `rerun --build --step 900` exited 0 for a patch that changes step 200, and so the world of step 900.

**Cause.** `--step` counted as a choice of where the patch takes over. It only says where to look, as `--to` does.

**Fix.** Only `--from` makes that choice, as in the API and in a batch.

**Cost.** As for any other "No difference": a replay from step 0, or `inconclusive` after 20 minutes.

**Test.** `tests/e2e/patch/test_earlier_steps.py::test_one_step_does_not_say_where_the_patch_takes_over`, seen to fail without the fix.
