# With a revoked token, `--send-unsent` never ended if a session with no mark was waiting
Kind: hang. State: fixed.

**Found by** a model tester who was asked to break an earlier fix.

**How it showed.** It was still running after 90 s.

**Cause.** Only a mark could be refused, so plain history was tried in turns for ever.

**Fix.** A sender also stops when the gateways turn its token away. It keeps the file, and exits 3.

**Cost.** None.

**Test.** `tests/e2e/record/test_unsent.py::test_it_fails_at_once_for_plain_history_whose_token_is_refused`. The tester's script fails without the fix.
