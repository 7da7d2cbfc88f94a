# A patch that only renamed a class got no verdict
Kind: verdict. State: fixed.

**Found by** `siege-rename-class` of [the second set of patches](../judging-verdicts.md), after [the fix for second vtables](second-vtable-pointer.md), which caused it.

**How it showed.** "The patch renames or removes that class", where the answer had been "No difference" from step 0.

**Cause.** A pointer to a vtable with no counterpart was never like the patch's. Any other symbol with none is, if its address is the same.

**Fix.** Such a vtable goes by that rule again.

**Cost.** None.

**Test.** `tests/e2e/patch/test_false_differences.py::test_a_class_that_is_only_renamed_is_no_difference`, seen to fail without the fix.
