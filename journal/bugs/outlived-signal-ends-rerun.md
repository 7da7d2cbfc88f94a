# A signal that the room outlived ended its re-run
Kind: re-run. State: partly fixed.

**Found by** a model tester.

**How it showed.** An assertion that is not fatal called `raise(SIGTRAP)`, which the server ignores. F8 said saved, and every re-run died in that step.

**Cause.** `raise` was taken to end the process. Whether it does is up to the server.

**Fix.** A room logs that `raise` returned, and a re-run of that step then leaves the signal out, unless the game has its own handler there. At first that handler was skipped too.

Still open: a breakpoint instruction that the server's handler returns from. It is no call, so only a signal handler could log it, and not knowing whether the server's will return. That was not tried.

**Cost.** Games must be rebuilt. A debugger does not stop at such a `raise` in a re-run.

**Test.** `tests/e2e/test_library_state.py::test_a_signal_that_the_room_outlived_does_not_end_its_rerun`, seen to fail without the fix. `test_nor_does_a_breakpoint_that_the_server_handles` is expected to fail.
