# The routes of a mark and a session lacked `drops`
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** `show --json` has the field, and the manual says that it prints what its route does (show-has-fields-that-route-lacks).

**Cause.** The command fetched the reports from recorders itself.

**Fix.** The routes have it. They take it from the session's newest report, which the gateway has, unless that leaves some out. They then fetch the reports, and give null if that takes over a second.

**Cost.** With recorders frozen, such a request can take a second longer.

**Test.** `tests/e2e/cluster/test_api.py::test_a_route_has_every_field_of_show`.
