# An older backup brought back a value that a newer one had cleared
Kind: lost data. State: fixed.

**Found by** a model tester.

**How it showed.** A newer backup was recovered, and then an older one. The mark had its old owner and `status=ignored` again (older-backup-revives-cleared).

**Cause.** `recover` wrote no edit for a value that the cluster already showed, such as an empty one. The edit is all that says how recent a value is. The same held for a value that was changed and changed back.

**Fix.** It writes every key that is newer in the backup, whatever its value.

**Cost.** One more edit in such a mark's history.

**Test.** `tests/e2e/cluster/test_backup.py::test_an_older_backup_revives_no_value_that_a_newer_one_has_left_behind`.
