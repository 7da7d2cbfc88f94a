# Renaming a Lua function hid a real change
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A patch changed a rule, and also renamed a function or moved a statement into a helper. The verdict was "Equivalent".

**Cause.** The comparer paired upvalues by name, and passed over one that only one version of a closure had, with all that it led to.

**Fix.** `compare_moved` gathers the variables behind unpaired functions. After a swap it pairs them by their cells. Otherwise it pairs them by name or sort,
and a difference is a doubt.

That missed a variable whose use moved from one global function to another. So `compare_leftovers` pairs all that the first walk met and left unpaired.
If both worlds have some even then, that is a doubt. If only the original has, they are listed as not compared.

**Cost.** A rename with a real change is `inconclusive`, and not "Differs", after a play from step 0.

**Test.** `test_a_new_name_hides_no_change_and_is_none` in `tests/e2e/patch/test_uncompared_state.py`, seen to fail without the fix.
