# A backup on a full disk could not be pruned
Kind: other promises. State: fixed.

**Found by** a model tester (full-backup-cannot-prune).

**How it showed.** With its disk full and most marks released, `backup --prune` exited 2 every time.

**Cause.** It copied first, and a full disk ended the run.

**Fix.** A full disk makes it prune, and then copy again.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_full_backup.py`, which needs the right to mount.
