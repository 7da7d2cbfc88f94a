# The manual's alerts on the share stayed quiet while every F8 was refused
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** Three drained recorders were still running, and the others were full.

**Cause.** The empty shares of drained recorders counted as room.

**Fix.** A gateway's metrics give such a share as 0, so alerts that are already set up work.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_api.py::test_metrics_count_no_share_of_a_drained_recorder`, seen to fail without the fix.
