# Two keepers that were left by a drain both went back
Kind: loss. State: narrowed.

**Found by** `tickrec-simulate 420240 --changes` at efba8315: two entries were chosen as number 26.

**Cause.** Four machines had three keepers. An operator drained one that was silent, so the other two took its seat away. Before they had recruited a third, one lost its disk and the other got an old one.
No keeper then remembered entry 26, and they chose another.

A keeper that is drained while silent [counts as one of the two bad disks](../../docs/internals/ledger.md#who-keeps-it), so this was a third. The simulation does not count it, and the manual did not say so.
The check and the faults are left as they are, so the seed still fails at that commit.

**What could be lost.** Two keepers take only changes to the members. But if both later go back to that time, and do not hear the third, they confirm reads that lack every change since.

**Fix.** Keepers that a drain has left under three confirm no read until they have recruited a third. They make no idle entry either: with only the first change, those overtook the third keeper's within 20 s, and the edit was lost for good. Refusing reads with any two seats failed: after a rebuild, an operator must be able to undo a drain.

**Cost.** Until a third joins, lists are unconfirmed.

**What is left.** The two can still recruit a recorder that never heard of the later keepers, while those are all silent. Nor does it help if both went back to before the drain, and the drained one returned: all three would then be just as they were.

**Test.** `Keepers.TwoThatGoBackToWhenADrainLeftThemAloneConfirmNothing`.
