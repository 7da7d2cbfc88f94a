# A hang's mark stopped re-running once it was widened backwards
Kind: re-run. State: fixed.

**Found by** a model tester who was asked to break an earlier fix.

**How it showed.** After `--before 5min`, `rerun` and `inspect` of a 12 s step exited 2.

**Cause.** The widening held the finished record of the step too, so the step no longer counted as the hang.

**Fix.** The window that the mark was made with says whether its last step is unfinished.

**Cost.** None.

**Test.** `tests/e2e/record/test_stalls.py::test_the_hangs_mark_opens_before_the_step_and_reruns_when_widened`. The tester's script fails without the fix.
