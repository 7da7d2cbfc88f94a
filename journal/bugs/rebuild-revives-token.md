# A revoked token worked again after `rebuild`
Kind: security. State: fixed.

**Found by** a model tester.

**How it showed.** The only keeper that was left had missed the revocation, and the gateway had restarted.

**Cause.** A gateway had revocations only in memory.

**Fix.** Its note on disk has them, and it hands them to the new ledger. If every disk that knew is lost, `recover` brings back those of the last backup, and `rebuild` says that the rest must be made again.

**Cost.** The note grows by 18 bytes for each.

**Test.** `tests/e2e/cluster/test_tokens.py::test_a_gateways_disk_keeps_a_revocation_through_a_rebuild`.
