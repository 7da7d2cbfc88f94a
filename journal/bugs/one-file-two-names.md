# copy_file onto the same file emptied it
Kind: loss. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** Two paths of one file were not `equivalent`, so 19 bytes became 0.

**Cause.** `st_ino` was a hash of the path as it was spelt.

**Fix.** A status has the real device, inode and count of links. They follow the old fields, so old builds and old logs go on as before.

**Cost.** Games must be rebuilt.

**Test.** `tests/e2e/replay/test_file_calls.py::test_two_paths_of_one_file_are_one_file`, seen to fail without the fix.
