# With no gateway, a slow machine with two recorders served an expired token
Kind: access. State: fixed.

**Found by** a model tester of the core.

**How it showed.** Of three machines one was 30 days slow. Eight seconds after the gateway stopped, a token that had expired 10 days before re-ran a mark there.

**Cause.** A recorder counted its own calendar, and its sibling's answer as well. The tie went to its own.

**Fix.** Answers from its own machine are left out.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_clocks.py::test_a_slow_machine_has_one_vote_though_it_has_two_recorders`, seen to fail without the fix.
