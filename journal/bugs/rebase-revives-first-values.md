# A rebase refilled what the first steps always use up
Kind: regression, never released. State: fixed.

**Found by** a model tester (`rebase-revives-first-values`).

**How it showed.** With the start gone, a new list that steps 1 to 3 empty was full in the window. So were the new elements of an array that step 1 clears.

**Cause.** First values came from a new room's step 0.

**Fix.** If that room has emptied them everywhere by its end, they are empty.

**Cost.** None.

**Test.** `cleared_array` and `used_up_list` in `tests/e2e/patch/test_rebased_shapes.py`.
