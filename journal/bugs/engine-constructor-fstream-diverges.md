# What an engine's constructor read with `std::fstream` or `glob` was not recorded
Kind: re-run. State: partly fixed.

**Found by** a model tester.

**How it showed.** F8 said saved, and the mark diverged in step 1 (engine-constructor-fstream-diverges and engine-constructor-glob-diverges).

**Cause.** Only opens that could not write were recorded, and `glob` went to libc's own folders.

**Fix.** To open a plain file for update, without making, emptying or appending to it, now counts as reading. `glob` goes through the recorded calls.
A file that is opened with `O_CREAT` or "a+" stays the machine's, and **what a constructor reads from it is still not recorded**. Loggers open theirs so, and their threads need a real descriptor.
To record its content and give a re-run a real copy was considered, but the sandbox has no disk that keeps bytes.

**Cost.** A thread outside the world can no longer use a plain file that a constructor opened for update.

**Test.** `test_what_a_constructor_reads_is_given_again` in `tests/e2e/replay/test_engines_files.py`, seen to fail without the fix. Its case `made_if_missing` is expected to fail.
