# An engine's `load` changed the restored world
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** An `OWN_MEMORY` engine read `steady_clock` or called `rand()` in `load`. F8 said saved, and each re-run said that the checkpoint did not have its hash.

**Cause.** The steady clock's lead and the state of `rand()` are in the world's header, and `load` could write them. The live room never loads.

**Fix.** The header is put back as `load` returns. Random bytes in `load` are the machine's own, since no log has them.

**Cost.** `srand` in `load` has no effect on later steps, in a room that takes over too.

**Test.** `test_an_engines_load_may_use_the_clock_and_rand` in `tests/e2e/replay/test_restored_process.py`, seen to fail without the fix.
