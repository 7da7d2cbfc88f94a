# On a disk smaller than the budget, F8 hangs where it should be refused
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** Marks filled the whole disk, with no warning, and the next press was never answered.

**Cause.** The share came from the budget. A full disk was an error, which the hold's maker took for a recorder that is down.

**Fix.** The volume has one measured capacity, and shares, reserves and file sizes come from it. A disk with nothing left to
reclaim answers `SHARE_FULL`, with its reason. `status` warns as soon as a disk is smaller than its budget. A quota, which
`statvfs` does not show, is found by the write that it refuses.

**Cost.** Presses are refused at half of a small disk.

**Test.** `LargeBudget.OnASmallDiskTheShareIsOfTheDiskAndRefusesWhenFull` in `src/recorder/capacity_test.cpp`.
