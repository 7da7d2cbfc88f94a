# A game with a zeroed global that is aligned to 64 KiB could not open a room
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** The room said that a game has `save` and `load` only with `OWN_MEMORY`. It had neither.

**Cause.** The linker gives such zeros a segment of their own, and the loader wanted the last segment to start where the globals do.

**Fix.** The globals reach from that address to the end of the last segment. To fill the gap in the linker's script did not work, since the empty section was not loaded.

**Cost.** None.

**Test.** `tests/e2e/replay/test_library_state.py::test_a_zeroed_global_may_be_aligned_to_more_than_a_page`, seen to fail without the fix.
