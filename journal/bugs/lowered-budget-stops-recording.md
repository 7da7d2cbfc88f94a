# A bin that no longer fitted kept rooms from being recorded
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** In `lowered-budget-stops-recording` and `full-disk-bin-stops-f8`, every recorder lost the room for its bin. Rooms could not finish, though the shares were empty. 0.2.0 purged.

**Cause.** A bin's excess could only move to other recorders.

**Fix.** A recorder [thins](../thinning-the-bin.md) the excess before it would refuse a stream. Thinning after the refusal was not enough: an ended room then rests for a minute.

**Cost.** A bin of last copies that is larger than the disk still keeps rooms and presses out, until `release --now`, as with `B=16MB` in that case. `Bin.PressesThatADiskRefusesAllTheSamePurgeNothing` has such a disk.

**Test.** `Bin.OneThatNoLongerFitsAnywhereGivesWayToRooms`.
