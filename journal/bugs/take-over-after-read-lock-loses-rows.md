# A room that took a world over lost rows of a database that it had only read
Kind: loss. State: fixed.

**Found by** a model tester, on [the fix](take-over-loses-wal-commits.md) that refuses a world which trusts its locks.

**How it showed.** SQLite was in exclusive mode before its first write, or had a `SELECT` in progress. The recorded room wrote later, and the room that took over destroyed those rows.

**Cause.** Only a write lock counted. Under a read lock SQLite trusts its cache just as much.

**Fix.** An open file counts the read locks on its parts, if it may be written. A world that has one is refused too. The last change of locks would not do, as SQLite ends by dropping another.

**Cost.** Games must be rebuilt. A game that locks one part twice to read, and drops it once, is refused until it closes the file or drops all its locks.

**Test.** `tests/e2e/replay/test_sqlite.py::test_nor_one_that_has_only_read_it_so_far`, seen to fail without the fix.
