# A rebase leaves the new elements of a longer array as zeros
Kind: wrong answer. State: fixed.

**Found by** a model tester (`rebase-zeroes-new-elements`). Another model wrote its test.

**How it showed.** `Slot slots[4]` became `[8]`, with `int owner = -1`. The new slots had 0, and `rebase` exited 0. The tester also saw a new field left 0 in the zero tail of a `new[]` array.

**Cause.** `convert_array` in `src/state/hand_over/conversion.cpp` writes only the elements that the old array had.

**Fix.** The new elements get what a new room first has in them, as a new field does. The zero tail of a `new[]` array gets its new fields as far as the new build's rooms show that block to reach.

**Cost.** A new room is also played when a struct only changes its size.

**Test.** `test_the_new_elements_of_a_longer_array_are_constructed` in `tests/e2e/patch/test_rebased_guesses.py`. `longer_array`, `larger_grid` and `zero_tail` in `tests/e2e/patch/test_rebased_shapes.py`.
