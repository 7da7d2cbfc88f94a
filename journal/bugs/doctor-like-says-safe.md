# The doctor called a diverging mark's game safe
Kind: verdict. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** `rerun` said to ask the doctor, and `doctor --like` that mark found nothing.

**Cause.** It restored only at each fifth of the session.

**Fix.** It also restores where the mark's re-run does, and follows that process to the end.

**Cost.** None.

**Test.** `tests/e2e/replay/test_outside_state.py::test_the_doctor_restores_where_a_marks_rerun_does`, seen to fail without the fix.
