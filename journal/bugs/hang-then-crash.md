# A step that hung and then crashed opened wrongly once its mark was widened
Kind: re-run. State: fixed.

**Found by** a model tester who was asked to break an earlier fix.

**How it showed.** `inspect` and `--take-over` exited 2, and `rerun` played the record of the hang and blamed something outside the game.

**Cause.** The step has two unfinished records. My fix of hang-mark-shadows-finished-step took it that one of two records is always finished.

**Fix.** The records are compared by content: a finished one wins, and otherwise the one with more readings.

**Cost.** One more small fetch for such a step.

**Test.** `tests/e2e/record/test_stalls.py::test_a_step_may_crash_after_it_has_hung`.
