# A signal that the room outlived ended its re-run
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** An assertion that is not fatal called `raise(SIGTRAP)`, which the server ignores. F8 said saved, and every re-run died in that step.

**Cause.** `raise` was taken to end the process. Whether it does is up to the server.

**Fix.** A room logs that `raise` returned, and a re-run of that step then leaves the signal out, unless the game has its own handler there. At first that handler was skipped too. One that a scope installed before the checkpoint is [outside state](known-2-state-outside.md), and does not run.

A breakpoint instruction is no call. The SDK's handler notes it, and it is logged if the step ends all the same. A re-run handles SIGTRAP in just those steps. A model tester found that an `int1` was missed, as the kernel gives its signal another code. Both codes now count.

The SDK's handler never sees one that a debugger or a later handler takes. So a step that ends logs that it may have missed one, if the handler is no longer the SDK's or the thread is being traced, and a re-run passes any in that step. To pass a patch's too would prove a patch whose assertion fails, so a patch that meets one there gets no verdict.

A step that dies of another signal logs the same, unless SIGTRAP is blocked. It then died within the breakpoint's handler, as a crash reporter's `abort` does.

**Cost.** Three short system calls in each step, and three more if it has waited. Games must be rebuilt. A debugger does not stop at such a `raise` in a re-run. A breakpoint in an older mark is not cured.

**Test.** `tests/e2e/replay/test_library_state.py::test_a_signal_that_the_room_outlived_does_not_end_its_rerun`, `test_a_rerun_passes_a_breakpoint_that_the_room_passed`, `test_a_rerun_passes_an_int1` and `test_so_does_a_patch_but_only_in_that_step`, all seen to fail without the fix. `test_a_rerun_passes_a_breakpoint_whose_handler_came_after_the_room_opened` and the three after it are of the last fix.
