# A pointer to another global passed as the same, if the patch added or dropped one
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a patch that declares a global between two others and points to it in place of the second. The same for one that points to `red` in place of `blue`, which nothing else uses.

**Cause.** In the first, both pointers were just past the same global, which counted as agreement. In the second the compiler dropped `blue` and gave `red` its address, and equal addresses with no counterpart were alike.

**Fix.** Being just past a global that is no array of the pointer's type settles nothing if another global of that type starts there. An address is not alike if the patch has there a global that the original has elsewhere.

**Cost.** A game that keeps `&one + 1` gets `inconclusive` if the patch changes which global of that type follows.

**Test.** `test_a_new_global_is_not_taken_for_the_end_of_the_last` and `test_a_global_that_takes_the_place_of_a_dropped_one_is_not_that` in `tests/e2e/patch/test_block_ends.py`, seen to fail without the fix, the second in one of its two orders.
