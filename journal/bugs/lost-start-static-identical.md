# With the start gone, a patch to a static can be "No difference"
Kind: wrong answers. State: open.

**Found by** a model tester, as lost-start-static-identical.

**How it showed.** `static const long prize = min(players * 10, 100)` was set in step 1, with 12 players. A patch made it `* 5`. With the start kept it differs in the window. Without, it is "No difference", exit 0.

**Cause.** `try_filling_again` in `src/rerun/trial/late_set_up.cpp` has both builds fill the static from the window's state, where there are 30 players and both get 100.

**Why it is open.** The right verdict cannot be had. A session with 30 players in step 1 leaves the same mark, and for it "No difference" is true. To answer `inconclusive` whenever a refill runs changed code would also refuse every harmless patch to the function that has the static, which `test_nor_is_it_once_the_start_is_gone` requires to pass. To refuse only if changed code runs under the static's guard would do, but the player cannot yet tell, least of all for inlined code. That was not built.

**Test.** `test_statics.py::test_a_static_that_is_filled_again_from_other_inputs_is_not_trusted` is expected to fail.
