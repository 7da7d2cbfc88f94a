# `drain` exited 0 with its marks unmoved if it heard that the recorder was not being drained
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `drain X && wipe X` on three machines lost 6 to 10 of 12 marks, when a poll reached a cut-off gateway, or someone undid the drain.

**Cause.** Any reply but "under way" gave exit 0, and polls were answered from a cache.

**Fix.** A drain that ends undone exits 3. A gateway answers only "not yet" from its cache, and one that hears neither the recorder nor most others sends the caller elsewhere.

**Cost.** A drain's last poll asks every recorder.

**Test.** `tests/e2e/cluster/test_membership.py::test_a_drain_that_someone_undoes_does_not_exit_as_if_it_were_done`, seen to fail without the fix.
