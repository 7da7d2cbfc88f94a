# Two keepers that were left by a drain both went back
Kind: loss. State: open.

**Found by** `tickrec-simulate 420240 --changes` at efba8315: two entries were chosen as number 26.

**Cause.** Four machines had three keepers. An operator drained one that was silent, so the other two took its seat away. Before they had recruited a third, one lost its disk and the other got an old one.
No keeper then remembered entry 26, and they chose another.

A keeper that is drained while silent [counts as one of the two bad disks](../../docs/internals/ledger.md#who-keeps-it), so this was a third. The simulation does not count it, and the manual did not say so.
The check and the faults are left as they are, so the seed still fails at that commit.

**What can be lost.** Two keepers take only changes to the members. But if both later go back to that time, and do not hear the third, they confirm reads that lack every change since.

**Not tried.** The entry that takes the seat away could give it to another member at once. That would end this case if a spare has joined.
It would not help if both went back to before the drain, and the drained one returned: all three would then be just as they were.

**Test.** `Keepers.DISABLED_TwoThatGoBackToWhenADrainLeftThemAloneConfirmNothing`, which `test_open_bugs.py` expects to fail.
