# A kill's mark showed an earlier hang's backtrace
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** A room was killed 100 steps after a slow step, and its mark had that step's backtrace.

**Cause.** The backtrace was never cleared.

**Fix.** A hang's is written only within a step, and cleared when that ends.

**Cost.** None.

**Test.** `tests/e2e/record/test_server_habits.py::test_a_kill_is_not_given_the_backtrace_of_an_earlier_hang`, seen to fail without the fix.
