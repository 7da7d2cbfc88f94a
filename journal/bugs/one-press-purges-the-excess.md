# One press purges all that a shrunken disk has too much, and the bin is never moved
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** By reading. After a budget was lowered, the next press waited until the bin fitted again. With no press, the recorder stayed over its budget for seven days.

**Cause.** A hold that did not fit asked for the whole excess. The balancer knew only of the share, and moved released marks as if that freed some.

**Fix.** When a recorder's room falls, its holds keep what they had as their limit, so a press makes up only its own size. Whatever leaves the bin counts against what presses have earned. A recorder reports its bin's excess, and the balancer moves that to shares with room left. The simulation allows an early purge only after a new hold was offered to the recorder that asks.

**Cost.** Two new fields in `Usage`. A disk that cannot take a press at all still purged that press's size at each try, [until later](refused-presses-purge-the-bin.md).

**Test.** `Bin.APressOnAShrunkenDiskPurgesOnlyAboutItsOwnSize` and `Operations.ARecorderWhoseBudgetIsLoweredHandsItsBinOn`.
