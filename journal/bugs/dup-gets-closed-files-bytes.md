# A duplicate was given the bytes of the file that it replaced
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** In one step a game read a file that had been replaced by a rename, did `dup2` of the new one onto it, and read the old file's bytes again.

**Cause.** A step's answers about an open file go by its path and its slot, and both were the same.

**Fix.** A duplicate that takes a slot with such answers gets a new version. The log says so, so older logs are read as they were written.

**Cost.** One more reading for each such duplicate, and the log is then of version 3.

**Test.** `test_a_duplicate_has_not_the_bytes_of_the_file_that_it_replaces` in `tests/e2e/replay/test_restored_process.py`, seen to fail without the fix.
