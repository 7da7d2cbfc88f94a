# In a split, one side undid a drain while the other called the recorder safe to stop
Kind: verdict. State: fixed.

**Found by** a model tester of [an earlier fix](stale-gateway-says-safe.md).

**How it showed.** Seven machines split four to three. The small side took an undo, and saved a press on that recorder.

**Cause.** The larger side trusts what it knows, and the smaller was not stopped.

**Fix.** An undo is refused unless more than half the machines are heard, or fewer than three are not.

**Cost.** That refusal.

**Test.** `Membership.TheSmallerSideOfASplitUndoesNoDrain`, seen to fail without the fix.
