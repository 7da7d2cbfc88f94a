# A mark never re-ran if a catch block was open as a step ended
Kind: re-run. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A Lua binding called `luaL_error` in its catch block, or a fibre waited in one. F8 said "saved", and the re-run diverged.

**Cause.** The list of caught exceptions lay outside the world, so a restored process had none.

**Fix.** The world has each lane's list between calls (`carried_state.cpp`). An exception that an `OutsideWorld` scope left open is dropped from it, as its address is the process's. Handlers and floating-point modes go the same way.

**Cost.** Games must be rebuilt.

**Test.** `tests/e2e/replay/test_cxx_state.py::test_a_catch_block_may_be_open_as_a_step_ends`, seen to fail without the fix for a jump, a fibre and jobs.
