# The web page showed one step's or path's values as another's
Kind: verdict. State: fixed.

**Found by** a model tester, in Chromium.

**How it showed.** With the worker paused, the heading `vehicles[5]` stood over the values of `vehicles[0]`, and Actions kept the old step. After a patched build crashed, its last values stood under later steps.

**Cause.** A panel kept its rows until an answer replaced them, and an error left the rest as it was.

**Fix.** A new path empties the rows, and a new step dims both panels until its answer comes. An error empties them, and is tried again if it may pass. A build that stopped earlier has no values, and the page says so.

**Cost.** None.

**Test.** `tests/e2e/web/test_web_truth.py::test_values_are_never_shown_under_another_path_or_step` and `test_a_patch_that_crashed_shows_no_values_for_later_steps`, seen to fail without the fix.
