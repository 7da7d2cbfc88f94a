# "No difference" for an engine's patch that draws one more number
Kind: verdict. State: fixed.

**Found by** reading.

**How it showed.** A patch of an `OWN_MEMORY` engine called `rand()` once more, and the engine drew no other number in the window. Every later one would have differed.

**Cause.** Such an engine has the state of `rand()` in the world's header, which was not compared. Other games have it among their globals.

**Fix.** It is compared, if both builds use it.

**Cost.** None.

**Test.** `tests/e2e/replay/test_restored_process.py::test_an_engines_patch_that_draws_one_more_number_differs`, seen to fail without the fix.
