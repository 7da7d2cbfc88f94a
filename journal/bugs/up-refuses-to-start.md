# `up` does not start after a drain
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** It waited 60 s and stopped the cluster, so the drain could not be undone. The same followed a budget below what
marks held.

**Cause.** It waited for a placement that named every recorder.

**Fix.** It waits until every gateway lists them all as up.

**Cost.** None.

**Test.** `tests/e2e/install/test_local_cluster.py::test_it_starts_with_a_drained_recorder`. Seen to fail without the fix.
