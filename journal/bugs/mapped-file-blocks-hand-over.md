# A mapped file kept a patch that changes a small struct from taking over
Kind: verdict. State: fixed.

**Found by** a model tester, who tried to break the fix for mapped files.

**How it showed.** Such a patch started from step 0, and was inconclusive on a late mark.

**Cause.** The runtime's record of the mapping, in the game's heap, counted as memory of no known type in which the struct would fit.

**Fix.** The records in the runtime's two lists of mapped pages count as its own. What they point to is still the game's.

**Cost.** None.

**Test.** `tests/e2e/patch/test_undeclared_state.py::test_a_mapped_file_is_no_obstacle_to_a_hand_over`, and the tester's own case, which failed without the fix.
