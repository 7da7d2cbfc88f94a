# `--take-over` was refused for a lock that was not held
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** Two SQLite connections to one file had once had overlapping queries. From then on the world was said to have the file locked.

**Cause.** Locks were counted for each descriptor, but a POSIX lock is the process's. SQLite took it through one and dropped it through the other.

**Fix.** To unlock the whole file clears the count of every descriptor with that path.

**Cost.** None.

**Test.** `tests/e2e/replay/test_take_over_files.py::test_a_lock_that_another_descriptor_dropped_is_no_reason_to_refuse`, seen to fail without the fix.
