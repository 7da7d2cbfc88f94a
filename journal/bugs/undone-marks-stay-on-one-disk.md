# Marks that are restored into a full cluster can stay on one disk
Kind: loss. State: open.

**Found by** a model tester.

**How it showed.** In `undone-marks-stay-on-one-disk`, a recorder died, repair thinned the bins, and the release was undone. There was no room for more copies. When a second disk died, 8 of 85 marks were lost. With the undo first, none was.

**Cause.** [Thinning](../thinning-the-bin.md) leaves some released marks one copy, and repair never takes room from a live mark. It came with that fix.

**Fix.** None. These were worked out, and not built. A floor of two copies leaves live marks short again: in `bin-blocks-repair` about 219 MB would have to fit in 216. The slack above `live_target` holds only a few of those marks. The likely fix is to even copies out: a live mark with one copy takes the room of another's third. Before the thinning, the same space had every mark on two or three disks, and lost none. That changes rule 14 for live marks, and there was no time to have it tested.
The thinning stays. This takes an undo and a second loss, where 0.2.0 purged these marks outright, and the code after it left marks that were never released short of copies.

**Cost.** Such marks are listed as `short` until there is room.

**Test.** Expected to fail: `FullBins.DISABLED_LeaveNoRestoredMarkOnOneDisk`.
