# A tick thread that had an ended thread's id got no signal stack, and no bound on added time
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** When one thread opened the room and ended, and another stepped it, marks could diverge, `exit` got no mark, and the figures for added time were false.

**Cause.** glibc gives a new thread an ended one's `pthread_t`, so the SDK saw no change of thread.

**Fix.** Each thread takes a number that is never used again. Both places that compared threads use it.

**Cost.** None.

**Test.** `tests/e2e/record/test_server_habits.py::test_a_step_that_fails_is_marked`, seen to fail without the fix.
