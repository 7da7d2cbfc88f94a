# One patch that differed in step 0 aborted every worker
Kind: hang. State: fixed.

**Found by** a model tester, on e554561 too.

**How it showed.** A patch that changes a starting value was sent to the API's `report`, as the page does. The worker failed an assertion, and the gateway tried each of the others.

**Cause.** After its first difference a patched build is no longer watched. If that is in the first step, the original has yet to play, and still tried to copy its next world from the patch's. The plain command ends the original there, which hid it.

**Fix.** The original copies only from a build that is watched.

**Cost.** None.

**Test.** `test_a_patch_that_differs_in_step_0_is_reported` in `tests/e2e/cluster/test_worker_views.py`, seen to fail without the fix.
