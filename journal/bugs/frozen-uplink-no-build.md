# After a frozen uplink's session was evicted, its build was never sent again
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** Nothing that the room recorded afterwards could be restored or marked by command: "the build is no longer stored".

**Cause.** A stream forgot what it had sent only after an error or a restart of its recorder.

**Fix.** Each reply to a store says whether the recorder lacks the session's build. A stream that had sent it then sends all its recent history again. Both sides must be upgraded.

**Cost.** None.

**Test.** `Streaming.RecordersThatEvictedASilentSessionGetItsBuildAgain`, seen to fail without the fix.
