# In a server that had called `mlockall`, the game's stack was not wiped
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** A saved mark diverged, in a game that copied padding from deep in its stack.

**Cause.** `MADV_DONTNEED` fails on locked pages, and the result was ignored.

**Fix.** One function discards pages, and unlocks them if it must. The SDK's own large mappings are unlocked before they are made accessible, so that they stay sparse.

**Cost.** The deep parts of the game's stacks are not locked.

**Test.** `tests/e2e/record/test_server_habits.py::test_a_server_may_lock_its_memory`, seen to fail without the fix.
