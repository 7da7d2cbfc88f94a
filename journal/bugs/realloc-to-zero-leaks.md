# realloc(p, 0) kept its block, until the room ended
Kind: hang. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A Lua state on plain `realloc` filled a 16 MiB world in 600 steps.

**Cause.** The runtime shrank the block, where glibc frees it.

**Fix.** It frees it and returns null.

**Cost.** Games must be rebuilt.

**Test.** `tests/e2e/replay/test_cxx_state.py::test_realloc_to_no_bytes_frees`, seen to fail without the fix.
