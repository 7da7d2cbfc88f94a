# One `history` took a worker out, and SIGTERM did not stop it
Kind: hang. State: fixed.

**Found by** a model tester, with a list of five million enemies.

**How it showed.** The worker answered nothing for over ten minutes.

**Cause.** The loop over steps never reported progress, which is what enforces the limit and the stop. Other views of the mark
waited for its lock, each holding a slot.

**Fix.** Both report progress, as do catching up and the plays of a proof. A list of plain numbers is compared by its bytes.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_worker_views.py::test_a_long_history_does_not_keep_a_worker_from_stopping`, seen to fail without the
fix.
