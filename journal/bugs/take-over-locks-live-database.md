# A take-over's query made the live room's writes fail
Kind: loss. State: fixed.

**Found by** a model tester of the change that caused it.

**How it showed.** While a room that had taken over had a `SELECT` open on a read-only connection, a room in the recorded folder got "database is locked", and its row was not written.

**Cause.** To save a copy, a lock on a range was taken on the original. A reader's lock stops every other process's writer.

**Fix.** The file is copied before any lock, as it was at first. To take no lock on the original would need no copy, but the live room could then rewrite the pages under an open query.

**Cost.** The first query copies its whole database within the step, even one that nobody writes. The test that forbade that copy is replaced by this one.

**Test.** `test_a_reader_of_a_database_does_not_hold_up_the_live_rooms_writers` in `tests/e2e/test_take_over_files.py`, seen to fail without the fix.
