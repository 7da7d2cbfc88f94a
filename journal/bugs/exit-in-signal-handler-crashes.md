# A server whose signal handler called `exit` died of SIGSEGV
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** SIGTERM gave a crash and a false mark, and the server's exit handlers never ran.

**Cause.** `exit` destroyed the thread's signal stack while running on it.

**Fix.** A signal stack that is in use is left mapped.

**Cost.** None.

**Test.** `tests/e2e/record/test_server_habits.py::test_a_handler_may_call_exit`, seen to fail without the fix.
