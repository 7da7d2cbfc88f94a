# Two `up` at once hang, and can leave a folder that never starts
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** In 3 of 8 first starts the authority's key and certificate were of different runs.

**Cause.** Nothing was locked between the check for a running cluster and the start of its members.

**Fix.** A lock on a file in the folder covers both.

**Cost.** None.

**Test.** `tests/e2e/install/test_local_cluster.py::test_of_several_starts_at_once_one_wins`. Seen to fail without the fix.
