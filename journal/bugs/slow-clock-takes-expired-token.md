# A recorder with a slow clock takes an expired token until it hears the keepers
Kind: security. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A recorder whose calendar was a day behind started alone, and answered a token that had expired 50 minutes before.

**Cause.** It has no other time. Once it has heard the keepers', it keeps that through a restart.

**Fix.** None is possible while a lone recorder must serve re-runs.

**Test.** Expected to fail, in `tests/e2e/cluster/test_clocks.py`: `test_and_one_that_has_never_heard_the_keepers`.
