# A rebase leaves the new elements of a longer array as zeros
Kind: wrong answer. State: open.

**Found by** a model tester (`rebase-zeroes-new-elements`). Another model wrote its test.

**How it showed.** `Slot slots[4]` became `[8]`, with `int owner = -1`. The new slots had 0, and `rebase` exited 0. The tester also saw a new field left 0 in the zero tail of a `new[]` array.

**Cause.** `convert_array` in `src/state/hand_over/conversion.cpp` writes only the elements that the old array had.

**Fix.** None was tried. The first try would be to copy the new elements from a world that the new build has constructed.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_rebases.py`: `test_the_new_elements_of_a_longer_array_are_constructed`.
