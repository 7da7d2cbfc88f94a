# A revoked token worked again after `recover`
Kind: security. State: fixed.

**Found by** a model tester.

**How it showed.** The servers lost their disks and kept their key.

**Cause.** Backups had no revocations.

**Fix.** A backup keeps them for each key, and `recover` makes them again before it brings back any mark.

**Cost.** Such a recovery takes an operator's token. Revocations since the last backup are still lost.

**Test.** `tests/e2e/cluster/test_backup.py::test_a_revoked_token_stays_so_and_a_worker_verifies_recovered_marks`.
