# A patch that tests a new field of a dead value for one number can be proved
Kind: verdict. State: fixed.

**Found by** a model, while fixing [a related bug](new-string-field-cures-a-stale-index.md).

**How it showed.** A room crashes on an element of an emptied vector. The patch adds `int team = 7` and reads on only if `team == 7`. That cures
nothing, and on a late mark it is "Proved".

**Cause.** The world has no live value of the type, so the dead one gets a made-up number.

**Fix.** Partial. Four made-up numbers are tried, which finds a flag or a threshold. It misses a test for one other number, and a read that
comes after the patch has departed for another reason. A learnt first value would be no better, since a true fix sets the field as the value dies.

**Cost.** None.

**Test.** `test_a_new_field_of_a_dead_value_fixes_no_crash_by_being_zero[equal]` in `tests/e2e/patch/test_vanishing_crashes.py`, expected to fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). No verdict rests on a converted world now: such a patch plays from step 0.
