# A saved state of another length was no difference, if the patch changed any type
Kind: verdict. State: fixed.

**Found by** a model tester, who held `rerun --build` to plain builds of the same source.

**How it showed.** "No difference" for an `OWN_MEMORY` engine whose saved list had an extra entry.

**Cause.** The lengths were compared only if no type changed.

**Fix.** With changed types, or another `save`, another length is unsettled. Those bytes have no type, so it cannot be
more.

**Cost.** None.

**Test.** `tests/e2e/patch/test_compared_state.py::test_a_longer_saved_state_is_noticed_though_a_type_changes`, seen to fail
without the fix.
