# `finish` said that all was saved after its uplink was killed
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** In a server that ignores SIGCHLD, `finish` returned true, and a pending press and 70 steps were lost.

**Cause.** Such a server is never told an exit code, and the unknown code was taken for success.

**Fix.** The uplink sets a flag in shared memory when all is saved. Until then the room starts another.

**Cost.** None.

**Test.** `tests/e2e/record/test_server_habits.py::test_finish_outlasts_an_uplink_that_is_killed_in_a_server_that_reaps_its_children`, seen to fail without the fix.
