# A rule did not own up to a session that it never saw
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** A session was stored and evicted while all gateways were down. The rule said "0 not kept" (known-33-rule-misses-session).

**Cause.** A rule learned of sessions only from the present listing.

**Fix.** It keeps the time of its last whole look. If a recorder has evicted history that arrived after that, it lists the period as "Not seen". Nothing is left of such a session, so its steps cannot be counted.

A recorder that has restarted since, and evicted nothing more, does not tell of it. Nor does one of 0.2.0.

**Cost.** Each round asks for the cluster's status, and an idle rule writes its progress once a minute. A cluster that keeps less than a minute of history gets such lines even if nothing was missed.

**Test.** `tests/e2e/cluster/test_rules.py::test_a_session_that_came_and_went_with_no_gateway_up_is_owned_up_to`. As an expected failure it asked for a count of steps, and it now asks for the period.
