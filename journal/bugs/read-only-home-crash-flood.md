# With no home that could be written, crash marks had no limit
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** 16 crashes in one place made 16 marks, where the limit is 3.

**Cause.** The count is kept in the cache folder, whose failure is taken for an empty file.

**Fix.** If that folder cannot be written, uplinks use a private one in `/var/tmp`. A cache on a full disk still counts nothing.

**Cost.** None.

**Test.** `tests/e2e/record/test_unsent.py::test_a_crash_loop_gets_only_a_few_marks_though_the_home_cannot_be_written`, seen to fail without the fix.
