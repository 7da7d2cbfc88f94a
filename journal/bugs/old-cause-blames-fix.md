# A true fix was blamed for a world that was spoilt before it played
Kind: wrong answers. State: fixed.

**Found by** a model tester.

**How it showed.** `still_fails` or `crashed`, if the cause was older than the retry, or the retry was in doubt (doubtful-retry-blames-fix). A batch with no build failed a crash that re-ran identically (batch-fails-repeated-crash).

**Cause.** A failure stood though the patch had changed nothing before it. A batch took any stop for the patch's.

**Fix.** Such a proof goes on to step 0, and a failure before any change gives way to an earlier attempt that has none.

**Cost.** Such proofs play the whole session.

**Test.** `tests/e2e/checks/test_obligations.py`.
