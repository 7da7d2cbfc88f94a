# A debugger that attaches during a parallel loop could send a job thread astray
Kind: hang. State: fixed.

**Found by** reasoning. No crash has been seen.

**How it showed.** Under gdb, a job thread went on while the detours were still in place. A breakpoint inside one of their jumps would crash the room.

**Cause.** Only the tick thread had a timer, whose handler swaps the code before its part of the game goes on.

**Fix.** While there are detours, each job thread has a timer of 25 ms, which runs out in any debugger's stop. Whichever thread's handler comes first sets the detours aside, with the breakpoints lifted, and signals the others. Each then moves itself as it does in an escape.

The timer's signal can merge with an escape's, and the kernel may drop both if the timer is set again. So its handler also does an escape's work, and an armed timer is left alone. It is stopped only before a call that a signal would cut short, where the thread is outside the game. The rest of that one job is then unguarded, once in a room's life, since such a call also ends the marks.

**Cost.** A signal for each job thread, at most every 25 ms.

**Test.** `tests/e2e/record/test_debugger.py::test_a_job_thread_goes_on_only_once_the_original_code_is_back`, which never gets to its breakpoint without the fix. It used `stepi`, which never returns once a handler has moved the thread, and now stops as the handler returns. `test_a_room_that_is_stopped_in_a_loop_of_short_calls_goes_on` uses breakpoints.
