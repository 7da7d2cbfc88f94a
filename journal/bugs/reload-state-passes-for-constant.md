# A script's state still passed for a constant that the patch edits
Kind: verdict. State: fixed.

**Found by** a model tester, who tried to break the fix of [reloads](reload-resets-script-state.md).

**How it showed.** "Proved" on a late mark, if the patch edits a flag's first value and the flag has that value again, or if it
edits a namesake in another table.

**Cause.** Values were known by their last name, and one that is as it started looked like a constant.

**Fix.** They go by their whole path, and a variable or a key that one of the script's functions assigns to by name is state.

**Cost.** Such an edit is replayed from step 0.

**Ended by** [swapping functions](../swapping-lua-functions.md), which replaced the reload and these guesses.

**Test.** Its cases are in `tests/e2e/patch/test_scripts.py`.
