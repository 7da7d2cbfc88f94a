# `recover` kept older values, and the next backup overwrote the newer
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** The ledger was rebuilt from a recorder that had missed an edit, or a weekly backup was recovered before a nightly one.

**Cause.** Any edit in the cluster was taken for a person's later one.

**Fix.** `is_newer_in_backup` decides, for both commands. The backup wins if its own history has left the cluster's edit behind, or if that edit came from an older backup. `recover` says so in its edit's nonce, which needs no new field in the ledger. Comparing times alone was rejected: a restored edit is dated at the recovery, and a slow calendar would undo a person's edit.

**Cost.** Values that 0.2.0 recovered count as a person's.

**Test.** `tests/e2e/cluster/test_backup.py::test_the_newer_of_two_backups_wins_and_no_persons_edit_is_undone`. The rebuild has no test of its own.
