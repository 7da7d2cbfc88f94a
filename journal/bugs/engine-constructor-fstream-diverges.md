# What an engine's constructor read with `std::fstream` or `glob` was not recorded
Kind: re-run. State: partly fixed.

**Found by** a model tester.

**How it showed.** F8 said saved, and the mark diverged in step 1 (engine-constructor-fstream-diverges and engine-constructor-glob-diverges).

**Cause.** Only opens that could not write were recorded, and `glob` went to libc's own folders.

**Fix.** `glob` goes through the recorded calls. **What a constructor reads from a file that it may write is still not recorded.**
To open a plain file for update was made to count as reading, and the tester's case then passed. Another model tester broke that: a saver's thread lost every write to such a file in the live room (engine-thread-loses-writes), and a lock on it made the mark fail to load (engine-lock-never-reruns).
A loss is worse, so it was undone. Such a file needs a real descriptor. What is left to try is to record its content and give a re-run a real copy, for which the sandbox would need a disk that keeps bytes.

**Cost.** None that is known.

**Test.** `test_what_a_constructor_reads_is_given_again` in `tests/e2e/replay/test_engines_files.py`, with `glob`, seen to fail without the fix. Its other cases are expected to fail. `test_a_thread_may_write_and_lock_what_a_constructor_opened_for_update` shows what the first try broke.
