# `backup --prune` could not free a disk with no block left
Kind: promise. State: fixed.

**Found by** a model tester (full-backup-cannot-shelve).

**How it showed.** Every run exited 2 with "cannot rename: No space left on device".

**Cause.** Released marks had to move to `released/` before any was pruned, and that folder needed a new block.

**Fix.** On a full disk, `--prune` deletes a mark from either folder, once the ledger confirms its release. A move or a file of revocations that meets a full disk now sets that off too.

**Cost.** None.

**Test.** `test_pruning_needs_no_room_to_set_a_mark_aside` in `tests/e2e/cluster/test_full_backup.py`, which needs the right to mount.
