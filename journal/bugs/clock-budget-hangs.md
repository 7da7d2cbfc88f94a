# A loop that waited on clock() never ended
Kind: hang. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The room hung in that step.

**Cause.** Only the other clocks let time pass after 100,000 looks.

**Fix.** `clock()` and the CPU-time clocks do too. The world keeps what was added, so they never go back. In a scope, `clock()` is now the real one.

**Cost.** Games must be rebuilt.

**Test.** `tests/e2e/replay/test_cxx_state.py::test_a_loop_that_waits_on_clock_ends`, seen to fail without the fix.
