# An unchanged server "Differed" from its mark of 0.3.0, by its locks
Kind: wrong answers. State: fixed.

**Found by** a model tester, who tried new builds on marks of 0.3.0.

**How it showed.** The same source gave "Differs" at step 0, in `sem[8]`, and its true fix was `inconclusive`.

**Cause.** Since [the runtime sets locks up itself](libc-update-changes-conditions.md), they lack the notes that libc leaves in them: that one is shared between processes, a mutex's protocol, and that its type was named.

**Fix.** If only one of two builds leaves a lock's set-up to libc, those bits do not count. Its state, and a mutex's type, still do.

**Not chosen.** To have the runtime write libc's bits would tie the hash to libc again.

**Cost.** Between two such builds, a condition's clock shows only by what its waits do.
A function that sets a lock up now calls another function than in 0.3.0. If a thread waits in it, as in `main`, a new build plays from step 0 on such a mark. Build the patch with 0.3.0 if the session's start is gone.

**Test.** `tests/e2e/servers/test_other_libc.py::test_locks_that_libc_set_up_as_in_0_3_0_differ_only_by_their_state`, seen to fail without the fix.

The excuse first named byte 32 for the flags of Debian's deb12u15, which keeps them at byte 28. The test failed once it ran with that libc.
