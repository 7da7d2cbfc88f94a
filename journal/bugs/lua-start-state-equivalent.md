# Lua entities with other first values were "Equivalent"
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A patch changed `hp = 100` to `250` in a script, and the original had not written those tables by the end of the window.

**Cause.** A Lua value that differed at the first step counted as a constant until its table was written.

**Fix.** Only a local that no function assigns to counts as a constant. Any other such value is the doubt `setting` at the last step.

**Cost.** A tuned table of settings that has no effect in the window is `inconclusive`, since Lua cannot tell it from state.

**Test.** `test_a_scripts_other_state_is_not_equivalent` in `tests/e2e/patch/test_uncompared_state.py`, seen to fail without the fix.
