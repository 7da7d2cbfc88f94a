# An edited Lua callback got a false difference
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A patch edited two callbacks that are made in the window, or a script that each spawn loads. The verdict was "Differs" in the step that made
them.

**Cause.** After a swap the comparer knew no versions of functions, so any other code was a certain difference.

**Fix.** `scripts::Edits` pairs the functions of both builds' scripts. Two versions of one function are equal. Code that only one build has, and that cannot be
paired, is a doubt.

**Cost.** Two edited callbacks with no names are `inconclusive`.

**Test.** `test_two_edited_callbacks_are_no_difference` in `tests/e2e/patch/test_uncompared_state.py`.
