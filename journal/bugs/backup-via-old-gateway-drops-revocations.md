# A backup through a gateway of 0.2.0 had no revocations
Kind: security. State: fixed.

**Found by** a model tester.

**How it showed.** It exited 0 with no `revoked-*.json`, and after `recover` a revoked token read marks (backup-via-old-gateway-drops-revocations).

**Cause.** A reply with no list was taken for an empty list.

**Fix.** The command then reads the ledger's rows from a recorder. If none confirms them, it exits 3.

**Cost.** Through such a gateway, settings that name no recorder give exit 3.

**Test.** `test_a_backup_through_an_old_gateway_has_the_revocations` in `test_upgrade.py`, which needs a build of 0.2.0.
