# A slow machine with a gateway and a recorder voted twice on the time
Kind: access. State: fixed.

**Found by** a model tester who was asked to break an earlier fix.

**How it showed.** Of three machines, an expired token released a mark through the slow one.

**Cause.** The gateway's own calendar was a fourth vote, and a tie left it in force.

**Fix.** It only breaks a tie among the recorders' machines.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_clocks.py::test_an_expired_token_releases_nothing_through_a_slow_gateway[1]`. The tester's script fails without the fix.
