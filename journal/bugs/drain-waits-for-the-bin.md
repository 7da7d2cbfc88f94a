# A drain waited for ever for released marks
Kind: hang. State: partly fixed.

**Found by** a model tester.

**How it showed.** In `drain-waits-for-the-bin`, the others had no room for the windows of the drained recorder's released marks, and the drain never ended.

**Cause.** Each hold was judged by itself. There was room for a mark's small later holds, but those are copied only after its window.

**Fix.** A drain waits for a released mark only if someone has room for twice all its holds.

**Cost.** A drain can end with a released mark on fewer copies than would just have fitted.

**Test.** `FullBins.DoNotHoldUpADrain`, whose marks now have such a hold.

The case passed while repair thinned bins to one copy. It fails again since [that was stopped](undone-marks-stay-on-one-disk.md).
