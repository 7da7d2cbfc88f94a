# A gateway behind a balancer, or with another's name, is not reported to
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** After a restart, a gateway behind one forwarded address heard 0 of 5 recorders for good. Two gateways with one
host name split the recorders.

**Cause.** A recorder tied each gateway's name to the first address that gave it, for ever.

**Fix.** Replies carry a random number for the gateway's process. A second address of one gateway is only set aside, and is used
again once the first fails or leads elsewhere.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_membership.py::test_a_gateway_behind_a_balancer_is_heard_again_after_a_restart` and `test_gateways_that_give_one_name_are_both_reported_to`. The one with a balancer was seen to fail without the fix.
