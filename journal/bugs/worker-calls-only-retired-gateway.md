# A worker whose settings name only retired gateways verifies nothing
Kind: promise. State: open.

**Found by** a model tester of the operator's tools.

**How it showed.** It enlisted with the new gateway, was counted by `status`, and took marks, which stayed `saved`.

**Cause.** It enlists with the gateways that it has learnt of, but fetches marks and stores proofs only through those of its settings.

**Fix.** One was written, which calls the gateways that answer while none of the configured ones does, and it passed the workers' tests. It came too late for anyone to try to break it, and was left out.

**Cost.** None.

**Test.** Expected to fail: `tests/e2e/test_worker.py::test_a_worker_verifies_marks_once_its_only_configured_gateway_is_retired`.
