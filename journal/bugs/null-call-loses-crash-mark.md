# A call through a null pointer got no crash mark if the server's handler called `exit` or `finish`
Kind: loss. State: fixed.

**Found by** a model tester of [an earlier fix](recovered-fault-makes-crash-mark.md), which caused it.

**How it showed.** The session ended as clean. A write through a null pointer got its mark.

**Cause.** A thread was taken to be in its handler if its backtrace had the faulting instruction, and a backtrace never lists address 0. With any other bad address the unwinder itself faulted, in the SDK's handler, so the server's never ran.

**Fix.** The search stops at the signal's own frame, and reads the instruction from there. The backtrace of a call to where no code is starts at the caller.

**Cost.** None.

**Test.** `tests/e2e/record/test_server_habits.py::test_a_call_through_a_bad_pointer_is_marked_and_reaches_the_servers_handler`, seen to fail without the fix.
