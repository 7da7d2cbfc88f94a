# A rule does not own up to a session that it never saw
Kind: wrong answer. State: open.

**Found by** a model tester.

**How it showed.** A session was stored and evicted while all gateways were down. The rule said "0 not kept".

**Cause.** A rule learns of sessions only from the present listing.

**Fix.** None has been tried. It could keep the time of its last look, and compare that with what recorders have evicted.

**Test.** `tests/e2e/cluster/test_rules.py::test_a_session_that_came_and_went_with_no_gateway_up_is_owned_up_to`, expected to fail.
