# A script's state still passed for a constant that the patch edits
Kind: verdict. State: fixed.

**Found by** a model tester, who tried to break the fix of [reloads](reload-resets-script-state.md).

**How it showed.** "Proved" on a late mark, if the patch edits a flag's first value and the flag has that value again, or if it
edits a namesake in another table.

**Cause.** Values were known by their last name, and one that is as it started looked like a constant.

**Fix.** They go by their whole path, and a variable or a key that one of the script's functions assigns to by name is state.

**Cost.** Such an edit is replayed from step 0.

**Test.** `tests/e2e/patch/test_reloads.py::test_state_does_not_pass_for_a_constant_that_the_patch_edits`, seen to fail without the fix.
