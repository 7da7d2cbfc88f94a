# An engine's global read as its first value in every step
Kind: wrong answer. State: fixed.

**Found by** a model tester (engine-global-reads-first-value).

**How it showed.** An `OWN_MEMORY` engine had `g_state.health` at -350. `inspect` printed 100, `history` listed no change, and a check that it is above 0 passed.

**Cause.** An engine's globals lie outside its world, and any address outside the world was read from the library's file, as a constant is.

**Fix.** `WorldView::is_unrecorded` says which addresses the game can write though no recording has them. A path or a check that names such a global is an error that says why.
A pointer to one leads to no value. That goes for a `TICKREC_OUTSIDE` global of any game too, which had the same fault.
The live value was not read from the player instead: no hash covers it, and after a `load` it may be another than the room's.

**Cost.** A global that the engine never writes is refused too, unless it is a constant.

**Test.** `tests/e2e/checks/test_unrecorded_globals.py`.
