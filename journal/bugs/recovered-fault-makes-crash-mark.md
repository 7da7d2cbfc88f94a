# A fault from which the server recovered made a crash mark of its clean end
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** A handler of the server's recovered from SIGSEGV. A SIGTERM 100 steps later gave the mark "crashed with signal 11".

**Cause.** The SDK noted the signal for good, and left the handler's place for good.

**Fix.** Between steps and at an ending, a fault is forgotten once the server's handler is still installed and its thread no longer blocks the signal. The SDK then takes the signal again. Forgetting at the next step would have lost the crash of another thread, whose reporter is still running.

**Cost.** A backtrace for at most one fault a step. A handler with `SA_NODEFER` cannot be seen, and is given 5 s: an end within that time still counts as a crash.

**Test.** `tests/e2e/test_server_habits.py::test_a_fault_from_which_the_server_recovers_is_no_crash`, seen to fail without the fix.
