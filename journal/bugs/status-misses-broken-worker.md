# `status` does not name a worker that cannot play
Kind: promise. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A worker had too little address space for a world. Its batch ran elsewhere, and `status` had no warning.

**Cause.** [Its jobs go to another](failing-worker-fails-batch.md), but no gateway is told why.

**Fix.** None was tried in this round.

**Test.** Expected to fail, in `tests/e2e/cluster/test_open_promises.py`: `test_status_names_a_worker_that_cannot_play`.
