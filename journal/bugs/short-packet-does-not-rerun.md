# A game that read past a short action did not re-run
Kind: re-run. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The game copied 16 bytes from a 4-byte packet. F8 said "saved", and the mark diverged.

**Cause.** Beyond a step's actions lay those of earlier steps, or the config. A restored process had zeros there.

**Fix.** The game's runtime wipes what a call was given as the call ends. Had the loader done it, an old mark of such a game that happens to re-run would have stopped doing so.

**Cost.** Games must be rebuilt. One that keeps a pointer to its config or to an action, which the manual forbids, now finds zeros there at once.

**Test.** `tests/e2e/replay/test_process_state.py::test_a_read_past_a_short_action_finds_nothing_of_an_earlier_step`, seen to fail without the fix.
