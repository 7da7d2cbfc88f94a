# A proof's plays met files and locks that were not there
Kind: verdict. State: partly fixed.

**Found by** a model tester, on [the fix](lock-file-always-free-in-plays.md) that has plays meet the game's own guards.

**How it showed.** A true fix was said to crash, at a false `EEXIST` for a file whose folder had been renamed. No fix was proved for a game that makes numbered files that must be new, removes one by its whole path, or locks `a/log` and `b/log` together.

**Cause.** A play knew files by their last names alone, and ended at any name that it did not know.

**Fix.** It keeps whole paths, and moves what lies below a renamed folder. Namesakes are in doubt only once a link has been seen. An unknown name is free, unless the recorded steps changed that file without making it, or met any file that had to be new and was not.

The same report had games that call `remove_all` or write an SQLite database, whose fixes e554561 proved. A play ended where it read back what it had changed. It now keeps a model of its disk, `KnownFiles`, which answers only where the recording cannot. That starts from what the window read of each file before changing it, and follows the play's own changes. It says nothing of a file that the window shows others to change, that a reading has contradicted, or that may have a second path. To learn only from the play's own answers was not enough: a nudged play makes its first change in a step that has no readings.

Still open: the log has only a digest of what a step wrote, so an old file's first size or bytes are unknown if the window looked only after changing it. A link turns the model off, and a play still ends at random bytes that its step did not draw in the room.

**Cost.** [An old file](plays-forget-older-files.md) that the window never uses may be taken not to be there. A play keeps up to 64 MiB of its files in memory. If another program changes a file, but never visibly within the window, the plays go on without that program.

**Test.** `tests/e2e/checks/test_locks.py::test_a_play_meets_no_guard_that_is_not_there`, the test after it, and `test_read_back.py::test_a_true_fix_is_proved`, seen to fail without their fixes but for the case `sqlite_wal`. The last test in that file is expected to fail.
