# A game corrupted a database that another process also wrote
Kind: loss. State: fixed.

**Found by** the test of [shared mappings](sqlite-shared-mapping.md), in about one run of three.

**How it showed.** Two rooms and another program wrote one SQLite database. A room failed with "database disk image is malformed", or lost an update.

**Cause.** Within a step the same question had the same answer until the game itself changed the file. So a step's second transaction took its lock, and was then given pages from before another process's commit.

**Fix.** Each request for a lock gives every file a new version, so the room asks the machine again. A step that does so says so in its log, and older logs keep the old rule. It is in the loader, so games need no rebuilding.

**Cost.** What a step reads again after a lock is logged again. A session whose game takes a lock has version 3 of the log, which e554561 refuses.

**Test.** `tests/e2e/replay/test_sqlite.py::test_what_is_read_under_a_lock_is_not_what_the_step_read_before`, seen to fail without the fix, and `test_two_rooms_and_another_program_share_it`.
