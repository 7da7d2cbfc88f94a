# An engine's `chdir` in `load` stopped every re-run
Kind: re-run. State: fixed.

**Found by** reading the fix for [the clock in `load`](own-memory-load-reads-clock.md).

**How it showed.** An `OWN_MEMORY` engine entered its folder again in `load`, as it must for a room that takes over. F8 said saved, and each re-run stopped at a reading that the room had not made.

**Cause.** The live room never loads, so no log has the answer.

**Fix.** In a re-run it succeeds there. A re-run never really moves, and its readings go by the path as given.

**Cost.** None.

**Test.** `tests/e2e/replay/test_restored_process.py::test_an_engines_load_may_enter_its_folder_again`, seen to fail without the fix.
