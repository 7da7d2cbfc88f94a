# A debugger that attaches during a parallel loop can send a job thread astray
Kind: hang. State: partly fixed.

**Found by** reasoning. No crash has been seen.

**How it showed.** Under gdb, a job thread goes on while the detours are still in place. A breakpoint inside one of their jumps would crash the room.

**Cause.** Only the tick thread has a timer, whose handler swaps the code before its part of the game goes on.

**Fix.** A loop now escapes from its marks, so only its first few milliseconds are exposed. A timer for each job thread would close the rest. That was designed and not built: its signal would merge with the one that moves a thread in an escape, and the kernel may drop both when the timer is stopped. Until then, set `TICKREC_WRITE_MARKS=off` to debug a game that has loops.

**Cost.** None.

**Test.** `tests/e2e/test_debugger.py::test_a_job_thread_goes_on_only_once_the_original_code_is_back`, expected to fail.
