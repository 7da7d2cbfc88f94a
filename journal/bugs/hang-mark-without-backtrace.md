# A hang's mark had no backtrace
Kind: promise. State: fixed.

**Found by** a model tester, who saw it once.

**How it showed.** A step ran for over 10 s, and its saved mark had no backtrace. The tester's own case was not repeated. A tick thread that answers a second late shows the same.

**Cause.** The uplink gave the tick thread 200 ms to answer, and a crowded machine may not give it a core by then.

**Fix.** It waits up to 3 s while there is no backtrace and the thread is ready to run. A paused room still has none to give.

**Cost.** A spinning server that handles SIGURG itself gets its hang's mark 3 s later.

**Test.** `tests/e2e/record/test_endings.py::test_a_hangs_mark_waits_for_a_thread_that_is_slow_to_give_its_backtrace`, seen to fail without the fix.
