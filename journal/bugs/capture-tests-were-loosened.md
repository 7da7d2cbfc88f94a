# Three tests of capture had been loosened
Kind: promise. State: fixed.

**Found by** a model tester's audit.

**How it showed.** A copy of the world that never caught up in 0.2 ms would have passed, and so would a page fault that was timed three times too high. A hand-over in `test_growth` was followed for 20 steps of 100.

**Cause.** The tests had been changed to pass under a sanitizer, on slow machines, and after a change to verdicts.

**Fix.** Idle time grows only under a sanitizer. A new test times a fault apart from the product. `test_growth` also asserts the verdict on all 100 steps; from step 121 the product reaches it from step 0. The tests that need write tracking already say when they skip.

**Cost.** None.

**Test.** `TrackingCosts.AFaultIsNotTimedFarTooHigh`, `MirrorTest.EachCheckpointShowsOneStepWhileTheGameRunsOn` and `WorldCheckTest.ChecksThatStepsInterruptRaiseNoFalseAlarm`.
