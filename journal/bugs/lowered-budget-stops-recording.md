# A bin that no longer fitted kept rooms from being recorded
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** In `lowered-budget-stops-recording` and `full-disk-bin-stops-f8`, every recorder lost the room for its bin. Rooms could not finish, though the shares were empty. 0.2.0 purged.

**Cause.** A bin's excess could only move to other recorders.

**Fix.** A recorder [thins](../thinning-the-bin.md) the excess before it would refuse a stream. Thinning after the refusal was not enough: an ended room then rests for a minute.

**Cost.** A bin of last copies that is larger than the disk still keeps rooms and presses out, until `release --now`, as with `B=16MB` in that case. `Bin.PressesThatADiskRefusesAllTheSamePurgeNothing` has such a disk.

To record there, a recorder would have to purge, or to grow past its budget. `status` used to advise a release, which frees nothing. It now says how much of the bin is too much, and names three ways out.
On real processes, three recorders of 40 MB had 31 MB of released marks each. At 28, 20 and 16 MB the first press was saved within 0.6 s, and no mark was purged. At 8 MB it was saved once a recorder had been added.

**Test.** `Bin.OneThatNoLongerFitsAnywhereGivesWayToRooms`, `NoRoom.StatusSaysHowToEmptyABinThatALoweredBudgetCannotHold` and `test_full_bins.py`.
