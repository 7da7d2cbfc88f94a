# A dead Lua coroutine passed for one that had yet to start
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a patch that runs a coroutine to its end, and changes nothing else.

**Cause.** Neither has a call in progress, and slots that only one stack has were skipped. The status was never read.

**Fix.** Whether a coroutine is dead is compared, by the rule of `coroutine.status`.

**Cost.** None.

**Test.** `tests/e2e/patch/test_counterparts.py::test_a_dead_coroutine_is_not_one_that_has_yet_to_start`, seen to fail without the fix.
