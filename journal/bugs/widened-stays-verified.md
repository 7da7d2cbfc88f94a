# A widened mark stayed "verified" over steps that nobody had checked
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `show` said verified, and `rerun` said diverged.

**Cause.** A proof did not name its steps, and only marks with no proof were offered to workers.

**Fix.** For a widened mark, the worker stores the steps as the fact `proof_steps`. "Verified" is void unless they cover the window, so marks that were widened earlier are verified again too. A worker used to ignore a mark that it had lately taken, and now ignores only the same window.

**Cost.** One more re-run for each widening. Until workers are upgraded, a widened mark shows as `saved`.

**Test.** `tests/e2e/cluster/test_widening.py::test_a_widened_mark_is_verified_again`, seen to fail without the fix.
