# A room that took a world over lost an SQLite database's commits, or corrupted it
Kind: loss. State: fixed.

**Found by** a model tester, on the change that allows [shared mappings](sqlite-shared-mapping.md).

**How it showed.** After `--take-over` of a game with a write-ahead log, 400 commits said OK and were lost. `locking_mode=EXCLUSIVE` already lost rows so.

**Cause.** The world believes that it has held its locks all along, and so that the file is as it left it. The recorded room played on, and its locks died with it.

**Fix.** Such a room is refused as it opens, with the file's name. That is a world with shared pages, or whose last change of a file's locks took a part of it to write. A lock from a file's first byte is taken for a pid file's, and still passes. To take the locks again would not bring the file back. To fail its calls would not help either: in exclusive mode SQLite asks for no more locks, and a game's writes always seem to succeed.

**Cost.** Such a game cannot be taken over while its database is open. `--serve` writes nothing, and still works. Games must be rebuilt.

**Test.** `tests/e2e/replay/test_sqlite.py::test_no_room_takes_over_a_world_that_trusts_its_database`.
