# A test of exports waited for a lead-up that was not due
Kind: promise. State: fixed.

**Found by** CI, once: `test_no_export_replaces_the_only_copy_of_a_log` "gave up waiting until it is all held".

**How it showed.** The test records 35,000 steps flat out, presses F8, and waits for the mark's lead-up hold. None came in 120 s.

**Cause.** The test's. A room that outruns its uplink has no base but step 0's, so the window's hold has the whole log, and there is no lead-up left to hold.
That did not happen by chance in 48 tries. With the uplink frozen it happened in both of two, and all steps from 0 were kept. CI's own folders were not seen, so that this was its cause is inferred.
A lead-up is also left out once the share is half full, which the test's loop of retries could have brought about.

**Fix.** The room stands still at two steps until the cluster has a base near each. The loop that recorded rooms until one suited is gone, and what it hoped for is now asserted.
`test_silent_history.py` had the same wait and the same loop, and shares the helper.

**Cost.** None.

**Test.** `tests/e2e/support/late_marks.py`. Its six tests ran ten times under load, twice of them on two cores.
