# `status` does not warn of a worker that cannot be called
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A worker that listened on loopback of another machine was counted, with no warning. It verifies marks, but takes no re-runs from the page or a batch.

**Cause.** Gateways [tried only recorders' addresses](unreachable-recorders-no-warning.md).

**Fix.** Gateways try workers' addresses too, in `src/gateway/address_check.cpp`.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_worker.py::test_status_warns_of_a_worker_that_cannot_be_called`.
