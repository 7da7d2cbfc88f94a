# With the start gone, a patch to a static can be "No difference"
Kind: wrong answers. State: partly fixed.

**Found by** a model tester, as lost-start-static-identical.

**How it showed.** `static const long prize = min(players * 10, 100)` was set in step 1, with 12 players. A patch made it `* 5`. With the start kept it differs in the window. Without, it is "No difference", exit 0.

**Cause.** `try_filling_again` in `src/rerun/trial/late_set_up.cpp` has both builds fill the static from the window's state, where there are 30 players and both get 100.

**Fix.** The right verdict cannot be had: a session with 30 players in step 1 leaves the same mark, and for it "No difference" is true. So the verdict is `inconclusive` if the patch may change the code that runs under the static's guard.
`src/graft/initialisers.cpp` compares the instructions between taking and releasing the guard, and looks at all that they call. A harmless patch to the rest of that function passes if those instructions stay the same.

**Cost.** With the start gone, a harmless change to an initialiser, or to a function that it calls, needs `--from`. With optimisation, so may one to the rest of its function: a model tester found 5 of 16 such patches `inconclusive` at `-O2`. The fix stays, since the wrong "No difference" was worse.

**What stays.** A static that the game fills under a flag of its own has no guard, and [no list of shapes ends](../late-set-up.md). Nor is a value seen that is worked out before the guard. To doubt whenever the refilling step runs changed code would refuse every harmless patch to that step.

**Test.** `test_a_static_that_is_filled_again_from_other_inputs_is_not_trusted` and the next, in `tests/e2e/patch/test_statics.py`. `test_nor_is_one_that_has_no_guard` is expected to fail.
