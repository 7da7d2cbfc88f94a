# The manual's Prometheus set-up gave any server a token that purges marks
Kind: security. State: fixed.

**Found by** a model tester.

**How it showed.** Another server had a gateway's address.

**Cause.** The recipe skipped the certificate's check, and no role was below `engineer`.

**Fix.** The role `monitor` reads only metrics, and the recipe checks the certificate.

**Cost.** Servers of 0.2.0 refuse the new role's tokens. Existing scrapers need a new token.

**Test.** `tests/e2e/cluster/test_tokens.py::test_a_monitors_token_reads_only_metrics`, and `test_monitoring.py`, which runs the recipe.
