# A room that took over found its files cut short, missing or read-only
Kind: promise. State: fixed.

**Found by** a model tester of [the fix](take-over-enters-live-folder.md) that gives such a room copies, which caused most of it.

**How it showed.** In a folder of its own, every write to an open SQLite database failed with `SQLITE_READONLY_DBMOVED`. A file that the game appended to lost its past, a renamed folder lost its files, and a file that had to be new hid the one that was there. Files with relative paths were missing, as in e554561.

**Cause.** A copy had another inode than the one that SQLite keeps in the world. Appended and exclusive files started empty, to save copying a log. A folder's copy was empty, and only a file's own path could hide its original. Only an entered folder was read through.

**Fix.** A copy gives its original's device and inode. Only a truncated file starts empty. A folder is copied whole before it is renamed, and nothing former shows below what was removed or moved. The new server's folder reads through to the one where the last recorded server started.

Where the original is out of reach, as on another machine, a database that the engineer had copied still had another inode. So each step logs the device and the inode of such open files, which takes no system call, and the resume point passes them on. A mark of ff0cc037 lacks them.

**Cost.** The first append to a large log copies it within the step: a model tester measured 955 ms for 500 MB. To copy it only when it is read would leave a false log for the engineer, and for the next room that takes over.

**Test.** `tests/e2e/replay/test_take_over_files.py`, seen to fail without the fix in all but two cases.
