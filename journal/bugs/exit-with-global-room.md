# There was no crash mark if `finish` ran at exit or in a crash reporter
Kind: re-run. State: fixed.

**Found by** two model testers.

**How it showed.** A step called `exit`, or crashed, and the session looked cleanly ended.

**Cause.** `finish` always ended the session as clean, and hashed the half-done world. Closing the room then unmapped the stack that `exit` was running on.

**Fix.** `finish` asks the crash report how the session ends. A room that is closed in the middle of a step is finished and not destroyed.

**Cost.** None.

**Test.** `tests/e2e/record/test_server_habits.py::test_a_step_that_fails_is_marked`, seen to fail without the fix.
