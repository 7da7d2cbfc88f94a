# A drain waited for ever for released marks
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** In `drain-waits-for-the-bin`, the others had no room for the windows of the drained recorder's released marks, and the drain never ended.

**Cause.** Each hold was judged by itself. There was room for a mark's small later holds, but those are copied only after its window.

**Fix.** A drain waits for a released mark only if someone has room for twice all its holds.

**Cost.** A drain can end with a released mark on fewer copies than would just have fitted.

**Test.** `FullBins.DoNotHoldUpADrain`, whose marks now have such a hold.

## Live marks that the bin leaves no room for

The case failed again once [bins kept two copies](undone-marks-stay-on-one-disk.md). Four full recorders fit on three only if the bin is three times as large as the live marks. Otherwise there is no room, short of a purge, which only a person may order.
A model tester met the same after a lost machine, in `bin-keeps-live-marks-short`.

- **The drain and `status` say so** after four refusals, which take about 3 s, and name `release --now --state released`. The drain goes on waiting, and ends once there is room.
  At first the refusals of a full third zone counted too, so a holder's reboot brought that advice (`reboot-advises-purging-the-bin`, and `NoRoom.*Reboots`).
- **Room that exists is found.** Only four recorders were ever tried: see [that bug](full-zone-stops-repair.md).
- **A third zone is not waited for** if released marks fill it. Only live marks had been counted.

To thin bins to one copy would end more drains. But then two lost disks lose a mark whose release is undone, where now every mark outlasts two.

**Test.** `NoRoom.ADrainSaysSoAtOnceAndEndsOnceTheBinIsEmptied`, `RepairPlanTest.ADrainDoesNotWaitForAThirdZoneThatReleasedMarksFill` and `test_full_bins.py`. The case's script was not at hand, and was not run again.
