# A full zone keeps spare copies, and a recorder over its budget
Kind: other promise. State: fixed.

**Found by** a model tester.

**How it showed.** With one zone too small for every mark, reboots left spare copies for good, and a lowered budget moved nothing.

**Cause.** Moves and drops waited for a mark to be in all three zones.

**Fix.** They use `is_spread_enough`, as drains do. Such a drop goes ahead of the copy that the full zone keeps refusing.

**Cost.** None.

**Test.** `BalanceTest.AFullThirdZoneStopsNeitherAMoveNorTheDropOfItsSpare`.

**Also shown by** full-zone-pins-lowered-budget.
