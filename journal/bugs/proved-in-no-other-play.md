# A patch was "proved in 0 other plays"
Kind: verdict. State: fixed.

**Found by** a model tester, from reading.

**How it showed.** A check applied only in the bug's step, and only if eleven actions came in it. A patch that cured that one step was proved:
"It passes there, and in 0 other plays".

**Cause.** A proof needs 48 plays that the patch finishes, whether or not the check applies in them.

**Fix.** If the check applies in no nudged, delayed or long play, the proof is `inconclusive`, and says so. If it applies only in delayed or long ones, the report counts those.
Asking for 48 plays in which it applies was rejected: that refuses true fixes of rare bugs, and the same check with an `expect(true)` added would get through.

**Cost.** A true fix is `inconclusive` under a check that fits only the recording.

**Test.** `tests/e2e/checks/test_other_plays.py::test_a_check_that_applies_in_no_other_play_proves_nothing`, seen to fail without the fix.
