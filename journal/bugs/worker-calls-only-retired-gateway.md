# A worker whose settings named only a retired gateway verified nothing
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** It enlisted with the new gateway, was counted by `status`, and took marks, which stayed `saved`.

**Cause.** It enlisted with the gateways that it had learnt of, but fetched marks and stored proofs only through those of its settings.

**Fix.** While none of those answers, it calls the ones that do.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_worker.py::test_a_worker_verifies_marks_once_its_only_configured_gateway_is_retired`, seen to fail without the fix.
