# SQLite corrupted its file under mmap_size, and could not use WAL
Kind: loss. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** With `PRAGMA mmap_size` the real database was left malformed. With `journal_mode=WAL` every statement failed with "disk I/O error".

**Cause.** A mapping is a copy in the world. A read-only shared one went stale as the game wrote the file, and a writable one was refused.

**Fix.** A read-only shared mapping of a file that is open to write, or locked, is refused, and SQLite then reads the file. That ends the corruption.

A writable one is still a copy, with a twin that has what the file had. Before each lock, unlock or `msync`, and as a step ends, the bytes that differ from the twin go to the file, last first. After each, and as a step starts, the file is read again, and a page that another process has changed is logged. That is release consistency, and SQLite needs no more: it checks its header again once it has a lock. The first version still corrupted a shared database, by [another bug](stale-read-under-lock.md). And it sometimes failed with "locking protocol": SQLite sleeps between tries, and each began with a header from before the sleep. So a sleep counts too. To pass on only the game's own writes would have let a second process corrupt the database. A file that the game has not locked is still refused, since processes that share one by atomics alone would silently lose updates.

**Cost.** Games must be rebuilt. Each shared page takes twice its size in the world, and a system call at every lock and step, so a game may have 256. A room that crashes loses what it wrote there since its last lock.

**Test.** `tests/e2e/replay/test_sqlite.py`, in which two rooms and another program write one database, seen to fail without the fix, and `tests/e2e/replay/test_file_calls.py::test_a_locked_file_may_be_written_through_a_mapping`. `test_a_shared_mapping_is_never_behind_the_games_writes` was seen to fail without the first part.
