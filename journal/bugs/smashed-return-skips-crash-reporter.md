# A server's own crash reporter did not run after a return from a smashed stack
Kind: hang. State: fixed.

**Found by** a model tester of [the fix](null-call-loses-crash-mark.md), which caused it.

**How it showed.** A function returned to address 0. The mark was made, but the process died in the SDK's handler.

**Cause.** The top of the stack was taken for a return address, and the unwinder faulted on it. Any bad frame further up had always done the same.

**Fix.** A fault in the unwinder ends the backtrace where it is.

**Cost.** Of two threads that crash at once, one may get no backtrace.

**Test.** `tests/e2e/record/test_server_habits.py::test_so_does_a_return_from_a_smashed_stack`, seen to fail without the fix.
