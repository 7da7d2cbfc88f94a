# A game that locks its log got no verdict on some patches, and no proof
Kind: verdict. State: fixed.

**Found by** a model tester, on [the change](stale-read-under-lock.md) that asks again after a lock.

**How it showed.** A patch that read, after the lock, a file or a variable that the room had read before it was `inconclusive`. And no fix of such a game was proved, since every other play ended early.

**Cause.** A lock gives every file a new version. And in a step that no room has played, a lock had no answer.

**Fix.** A re-run that lacks a reading takes the room's from the nearest other side of a lock, as if nobody had changed the file. In a proof's other plays a lock is taken to be free, unless [the play itself may hold it](lock-file-always-free-in-plays.md).

**Cost.** If another process did change that file at the lock, the patch sees it as it was, as it did in e554561.

**Test.** `tests/e2e/checks/test_locks.py`, seen to fail without the fix.
