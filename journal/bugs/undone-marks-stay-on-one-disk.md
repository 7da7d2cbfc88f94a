# Marks that are restored into a full cluster stayed on one disk
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** In `undone-marks-stay-on-one-disk`, a recorder died, repair thinned the bins, and the release was undone. There was no room for more copies. When a second disk died, 8 of 85 marks were lost. With the undo first, none was.

**Cause.** [Thinning](../thinning-the-bin.md) leaves some released marks one copy, and repair never takes room from a live mark. It came with that fix.

**Fix.** Thinning now stops at two copies, unless a live room would otherwise lose its log or its press. So no thinning for repair or a drain puts a mark on one disk. A drain still can, if its recorder had one of two copies and no other has room.
The other way is to even copies out, so that a live mark with one copy takes the room of another's third. That changes rule 14 for live marks, and was not built.

**Cost.** A bin gives up a third of its room, and not two thirds. So at a very high `mark_share`, a drain can [wait until the bin is emptied](drain-waits-for-the-bin.md), and says so.

**Test.** `FullBins.LeaveNoRestoredMarkOnOneDisk`. `Bin.RepairTakesItsThirdCopiesButNeverItsSecond` replaces a test that asked for one copy.
