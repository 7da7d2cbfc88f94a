# A re-run's view ignored the parameters of the other views
Kind: verdict. State: fixed.

**Found by** a model tester of the clients.

**How it showed.** `rerun/report?step=50` re-ran the whole window, and said nothing.

**Cause.** All four views shared one route, with one list of parameters.

**Fix.** Each has its own route.

**Cost.** A request that had such a parameter is now refused.

**Test.** `tests/e2e/cluster/test_api.py::test_a_slip_in_a_request_is_refused_and_never_ignored`, seen to fail without the fix.
