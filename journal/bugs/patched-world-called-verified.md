# The API called a patched world verified
Kind: verdict. State: fixed.

**Found by** two model testers.

**How it showed.** `verified: true` beside a health that the live room never had.

**Cause.** It said only that the log has a hash of the step.

**Fix.** With a patch it is false, in `inspect` and `history`.

**Cost.** It is false even for steps before the first difference.

**Test.** `tests/e2e/cluster/test_worker_views.py::test_a_patched_world_is_not_called_verified`, seen to fail without the fix.
