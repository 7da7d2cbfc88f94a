# A mark by command that raced eviction was saved without its own step
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** `mark --step 953 --after 20s` exited 0, with the steps 1054 to 1553.

**Cause.** Only a widening checked that its plan had the marked step.

**Fix.** Every hold by command checks it, and is refused.

**Cost.** None.

**Test.** `StaleGateway.AStepThatWasJustEvictedIsRefusedThoughLaterOnesAreKept`.
