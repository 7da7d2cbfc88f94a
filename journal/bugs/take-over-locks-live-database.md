# A take-over's query made the live room's writes fail
Kind: loss. State: fixed.

**Found by** a model tester of the change that caused it.

**How it showed.** While a room that had taken over had a `SELECT` open on a read-only connection, a room in the recorded folder got "database is locked", and its row was not written.

**Cause.** To save a copy, a lock on a range was taken on the original. A reader's lock stops every other process's writer.

**Fix.** The file is copied before any lock, as it was at first. Only a descriptor's first lock looks at its path. To take no lock on the original would need no copy, but the live room could then rewrite the pages under an open query.

With the copy alone, a tester's queries failed 61 times in 400: the live room's journal still showed, and SQLite took it for a crashed writer's. A connection that writes played it back, and spoilt the copy for good. So once a room has its own database it sees no other room's journal. The copy is made between two commits, and made again if one came meanwhile. It takes a dead writer's journal with it. A read-only connection cannot play a journal back, so it is told that the database is locked until the live writer is done.

A `-wal` was copied at the first query, so a checkpoint since the database was opened spoilt the copy. It now goes with its database, unless the game has removed it or has its own. Both are copied again if the log was started afresh meanwhile. A model tester found that the live room's log then showed again once the game removed its database, and to the next room that took over. So a journal or log is also hidden by a later room's database, or its removal.

A database that was written more often than it could be copied was still copied torn, with a warning: a model tester saw that at 60 MB with a commit in each step, and not at 30 MB. A lock on the original would stop that writer, whose writes then fail. So the first copy is now kept, and each later try only compares it with the original and mends what differs, on up to eight cores. With a write-ahead log no pause is needed at all, unless the log starts afresh. If no try is whole after 2 s, there is no copy: the game is told that the database is locked, and the room's log says to put a `.backup` in its place.

**Cost.** The first query copies its whole database within the step, even one that nobody writes. That can wait 2 s for a writer. The test that forbade that copy is replaced by this one.

**Test.** `test_a_reader_of_a_database_does_not_hold_up_the_live_rooms_writers` in `tests/e2e/replay/test_take_over_files.py`, and the case `prepares` of `test_it_does_not_meet_a_live_writers_journal`, and `test_a_reader_is_told_to_wait_for_a_live_writer`, `test_so_is_one_whose_log_is_emptied_before_the_first_query` and `test_nor_does_it_come_back_once_the_game_has_had_its_own`, all seen to fail without the fixes. `test_only_the_first_lock_looks_for_the_files_copy` counts system calls. `test_a_large_database_is_whole_though_its_writer_never_pauses` and `test_no_copy_is_made_of_half_a_change_that_nothing_can_undo` are of the last fix.
