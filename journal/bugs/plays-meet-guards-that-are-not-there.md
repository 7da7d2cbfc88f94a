# A proof's plays met files and locks that were not there
Kind: verdict. State: partly fixed.

**Found by** a model tester, on [the fix](lock-file-always-free-in-plays.md) that has plays meet the game's own guards.

**How it showed.** A true fix was said to crash, at a false `EEXIST` for a file whose folder had been renamed. No fix was proved for a game that makes numbered files that must be new, removes one by its whole path, or locks `a/log` and `b/log` together.

**Cause.** A play knew files by their last names alone, and ended at any name that it did not know.

**Fix.** It keeps whole paths, and moves what lies below a renamed folder. Namesakes are in doubt only once a link has been seen. An unknown name is free, unless the recorded steps changed that file without making it, or met any file that had to be new and was not. The same report had a game that calls `remove_all`. That has another cause, and does the same without `O_EXCL`: a play ends where it lists a folder that it has changed, so the proof is still `inconclusive`. So is that of a game which writes an SQLite database. To answer those would take a model of the whole disk, which was not tried.

**Cost.** A file from before the window that the window never uses is taken not to be there.

**Test.** `tests/e2e/test_locks.py::test_a_play_meets_no_guard_that_is_not_there`, seen to fail without the fix. The test after it is expected to fail.
