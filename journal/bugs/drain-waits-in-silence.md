# A drain that could not go on did not say why
Kind: hang. State: fixed.

**Found by** two model testers of the operator's tools.

**How it showed.** With no room elsewhere, or with the rest of its zone silent, `drain` showed the same count for good.

**Cause.** The command printed only its progress.

**Fix.** When that has not changed for 30 s, it says what the copies need, and prints the cluster's warnings. It goes on waiting.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_membership.py::test_a_drain_that_stands_still_says_what_it_waits_for`, seen to fail without the fix.
