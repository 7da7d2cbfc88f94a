# `down` from another container kills unrelated processes
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** On a shared folder it killed seven strangers, and said that it had stopped the cluster.

**Cause.** A pid file did not say which namespace its pid was of, and a failed `kill` was ignored.

**Fix.** The file names the namespace. `down` refuses from any other, and fails if it may not signal.

**Cost.** None.

**Test.** `tests/e2e/install/test_local_cluster.py::test_down_signals_no_pid_of_another_namespace`. Seen to fail without the fix.
