# A worker that heard no gateway re-ran marks for a revoked token, and `revoke` did not name it
Kind: access. State: fixed.

**Found by** two model testers, by reading the code.

**How it showed.** A token was revoked while a worker was frozen or off. With the gateway then stopped, the worker did not decline a caller who had that token.

**Cause.** Only gateways tell a worker of revocations, and `batch --workers` calls workers directly.

**Fix.** A worker takes no re-run until it has heard a gateway, or after 10 s without one. Naming it would not have done: gateways forget a worker that is silent for 3 s.

**Cost.** If every gateway stops during `batch --workers`, the batch runs the rest itself, as it does if none is up when it starts.

**Test.** `tests/e2e/cluster/test_tokens.py::test_a_worker_that_missed_a_revocation_reruns_nothing_for_the_token`, seen to fail without the fix.
