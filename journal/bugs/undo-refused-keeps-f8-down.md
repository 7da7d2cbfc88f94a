# `drain --undo` is refused when it alone would let F8 go on
Kind: hang. State: fixed.

**Found by** a model tester of [the fix](larger-side-says-safe.md), which caused it.

**How it showed.** Of six recorders one was drained and three were killed. A press stayed pending, and the undo was refused.

**Cause.** The smaller side of a split may not undo a drain, since the larger would go on calling that recorder safe to stop. The count left out the drained recorder, though it answered, and a tie was refused.

**Fix.** Both sides count that recorder's machine. Half the machines may undo, and it takes more than half to call it safe unheard. With most machines dead the undo is still refused, and says how to go on. That cannot be told from the smaller side of a split, so to allow it, no gateway that misses three machines could ever call a stopped recorder safe.

**Cost.** A gateway that hears exactly half the machines, and misses three or more, does not call a silent recorder safe to stop.

**Test.** `Membership.ADrainIsUndoneWhenOnlyThatLeavesThreeMachines` and `TheHalfOfASplitThatCannotHearAnUndoCallsNothingSafeToStop`, seen to fail without the fix. `DISABLED_ADrainIsUndoneThoughMostMachinesAreDead` was then expected to fail.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: with most machines dead an undo is still refused, by design, but one `tickrec rebuild` lets it through. The test is now `Membership.WithMostMachinesDeadADrainIsUndoneOnceTheLedgerIsRebuilt`.
