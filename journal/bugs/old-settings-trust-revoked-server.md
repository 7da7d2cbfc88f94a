# Old settings trust a revoked certificate
Kind: security. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A machine with a settings file from before a revocation called the revoked gateway first, and showed it its token.

**Cause.** It had had no message that differs from before.

**Fix.** [None is possible](../what-outlives-the-ledger.md).

**Test.** Expected to fail, in `tests/e2e/cluster/test_open_promises.py`: `test_a_machine_that_has_reached_no_sound_server_refuses_a_revoked_certificate`.
