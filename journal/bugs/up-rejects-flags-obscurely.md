# `tickrec up --data` failed with "At Most 1 required but received 2"
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** So did `--machine`, `--listen` and `--http`. `--advertise` gave every server one address.

**Cause.** `up` passes its settings on to each server, which already has its own of these.

**Fix.** It refuses those five before it makes anything, and names `--dir` and `--port`.

**Cost.** None.

**Test.** `tests/e2e/install/test_local_cluster.py::test_it_refuses_a_setting_that_each_server_needs_its_own_of`, seen to fail without the fix.
