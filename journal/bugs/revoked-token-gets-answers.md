# A revoked token got answers, and its denial went to another caller
Kind: security. State: fixed.

**Found by** a model tester.

**How it showed.** Re-runs were waiting when the token was revoked.

**Cause.** A token was checked only as its request arrived, and merged callers shared the first one's denial.

**Fix.** Gateways check it while they wait, and workers before they answer. A caller whose shared play was denied plays again with its own token.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_worker_troubles.py::test_a_revoked_token_gets_no_answer_and_spoils_no_others`. The gateway's check has no test.

**Also shown by** merged-play-uses-revoked-token.
