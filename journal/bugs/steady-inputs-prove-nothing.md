# A true fix is `inconclusive` if its bug cannot be moved
Kind: refusal. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** The fix of a timer's bug was "too few to exclude luck". So was a fix with new state, on inputs that come at a steady rate.

**Cause.** A proof needs the original to fail in six different steps. A patch with new state gets no plays with pauses.

**Fix.** [Partly tried](../excluding-luck.md). A lucky patch looks the same.

**Test.** Expected to fail, in `tests/e2e/checks/test_open_proofs.py`: `test_a_fix_with_new_state_is_proved_on_steady_inputs`, `test_so_is_the_fix_of_a_bug_that_a_timer_sets_off`.
