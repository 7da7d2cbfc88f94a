# `build=` with no value answered `identical` for the recorded build
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A script with an unset variable got 200 and `identical` for a patch that differs.

**Cause.** Only an empty body and an empty check were refused.

**Fix.** Every empty parameter of a re-run is refused, but `path` and `ignore`, where nothing is a meaningful value.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_http_connections.py::test_an_empty_parameter_of_a_rerun_is_refused`, seen to fail without the fix.
