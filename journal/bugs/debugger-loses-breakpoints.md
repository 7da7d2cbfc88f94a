# A debugger that attached during a parallel loop lost its breakpoints when the step ended
Kind: hang. State: fixed.

**Found by** CI, where `test_breakpoints_are_hit_and_the_room_reruns_exactly` waited ten minutes for gdb. Repeating it hung in 2 of about 140 tries.

**How it showed.** The room ran on under `continue`, and no breakpoint was hit.

**Cause.** With job threads busy, the detours are only set aside, and are dropped once the step has ended. That drop discards the code's pages, and so the breakpoints in them. One of its callers lifted the breakpoints first, but the room came to it by another.

We first suspected `next`, which takes 13,000 single steps in that test and over 40 s on a loaded machine, and then gdb's handling of a thread that ends. The code's pages in a hung room had no changed byte, which showed the cause.

**Fix.** Every removal lifts the breakpoints if a debugger is attached.

**Test.** `tests/e2e/record/test_debugger.py::test_breakpoints_outlast_the_step_whose_parallel_loop_was_stopped`, which fails each time without the fix.
