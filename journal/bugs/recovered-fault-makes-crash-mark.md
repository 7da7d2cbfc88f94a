# A fault from which the server recovered made a crash mark of its clean end
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** A handler of the server's recovered from SIGSEGV. A SIGTERM 100 steps later gave the mark "crashed with signal 11".

**Cause.** The SDK noted the signal for good, and left the handler's place for good.

**Fix.** Between steps and at an ending, a fault is forgotten once its handler is over. The faulting thread tells that from its own backtrace. Another sees that the handler is still installed, and that the thread no longer blocks the signal. The SDK then takes the signal again. Forgetting at the next step would have lost the crash of another thread, whose reporter is still running.

The first fix went by the signal mask alone. A model tester showed that `finish` then made a crash mark after a handler with `SA_NODEFER`, or one that jumps out with the signal blocked. Between steps, `finish` now counts as a crash only within the handler.

**Cost.** A backtrace for at most one fault a step. A server that ends without `finish` still gets a crash mark if another thread's handler cannot be seen to be over: for 5 s with `SA_NODEFER`, and while that thread blocks the signal.

**Test.** `tests/e2e/record/test_server_habits.py::test_a_fault_from_which_the_server_recovers_is_no_crash`, seen to fail without the fix.

**Later.** A server that is ending sends that thread `SIGURG`, and the thread tells from its own backtrace whether it is still in the handler. One that blocks `SIGURG` counts as recovered after 5 s. Calling the server's handler from ours, to see its jump, was rejected: a handler that switches fibres would leave glibc a dangling clean-up. The tests are `test_nor_is_one_on_another_thread_if_the_server_never_finishes` and the one after it.
