# A batch that could not run left the last green JUnit file
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** The build had made no library.

**Cause.** The file was written only at the end.

**Fix.** An earlier file is first replaced by one with a single error, which also covers a batch that is killed.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_worker_troubles.py::test_a_batch_that_cannot_begin_leaves_no_earlier_passes`.
