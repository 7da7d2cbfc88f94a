# `drain --undo` is refused when it alone would let F8 go on
Kind: hang. State: open.

**Found by** a model tester of [the fix](larger-side-says-safe.md), which caused it.

**How it showed.** Of six recorders one was drained and three were killed. A press stayed pending, and the undo was refused.

**Cause.** The smaller side of a split may not undo a drain, since the larger would go on calling that recorder safe to stop. Dead machines look like a split.

**Fix.** Not tried yet. The earlier fix stays, since without it an operator could erase a recorder that has taken new marks.

**Cost.** None.

**Test.** `Membership.DISABLED_ADrainIsUndoneWhenOnlyThatLeavesThreeMachines`, expected to fail.
