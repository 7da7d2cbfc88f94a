# 0.3.0 could not record a new build of a server that sets up a mutex
Kind: marks that do not re-run. State: fixed.

**Found by** a model tester, who mixed the two releases as an upgrade does.

**How it showed.** Under the `tickrec record` of 0.3.0, F8 said `cannot_rerun`. In its re-runs, a patch was `inconclusive`.

**Cause.** The runtime's `pthread_mutex_init` called `pthread_mutexattr_getrobust`, which 0.3.0 does not allow.

**Fix.** It clears the setting in a copy of the attributes, with a call that 0.3.0 allows, and sees whether that changed the copy.

**Test.** `tests/e2e/servers/test_other_libc.py::test_the_last_release_records_a_new_build_that_has_locks`, seen to fail without the fix.
