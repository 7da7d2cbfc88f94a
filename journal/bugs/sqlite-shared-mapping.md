# SQLite corrupted its file under mmap_size, and cannot use WAL
Kind: loss. State: partly fixed.

**Found by** a model tester, on real processes.

**How it showed.** With `PRAGMA mmap_size` the real database was left malformed. With `journal_mode=WAL` every statement fails with "disk I/O error".

**Cause.** A mapping is a copy in the world. A read-only shared one went stale as the game wrote the file, and a writable one is refused.

**Fix.** A shared mapping of a file that is open to write, or locked, is refused, and SQLite then reads the file. That ends the corruption. The writable mapping is still refused, and nothing is lost by it. To pass on only the game's own writes would let a second process corrupt the database, and to follow that process's writes means recording shared memory. That was not tried.

**Cost.** Games must be rebuilt. One that maps such a file must use `MAP_PRIVATE`, or open it only to read.

**Test.** `tests/e2e/test_file_calls.py::test_a_shared_mapping_is_never_behind_the_games_writes`, seen to fail without the fix. `test_a_file_may_be_written_through_a_mapping` is expected to fail.
