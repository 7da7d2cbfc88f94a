# Widening took a good mark's guarantee away, for good
Kind: re-run. State: fixed.

**Found by** two model testers.

**How it showed.** A verified mark was widened over a later step that stores `rdtsc`. It then guaranteed no step, and its re-run diverged.

**Cause.** The new hold was void, and the widest hold was the mark's window.

**Fix.** A hold by command ends before the first obstacle after the marked step, and is called shortened. The window is now one function, `format::join_windows`, for the gateway, re-runs and imports. It leaves out a hold that guarantees nothing if another guarantees something, which mends marks that were already spoilt.

**Cost.** None. An older `tickrec` still opens the widest hold.

**Test.** `tests/e2e/cluster/test_widening.py::test_a_widening_stops_before_a_step_that_cannot_be_rerun`, seen to fail without the fix.
