# A cut-off gateway made `tickrec mark` say that kept steps were gone
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** It exited 3, "no step can be restored", or shortened the mark at a gap that did not exist.

**Cause.** The command took the steps that this gateway could not reach for steps that were not stored.

**Fix.** It plans with both, and leaves it to the recorders to say what is in reach. If they are silent, it is unavailable.

**Cost.** A mark whose last steps really are out of reach fails for now, where it was shortened.

**Test.** `StaleGateway.StepsThatItCannotReachAreNotCalledGone`.
