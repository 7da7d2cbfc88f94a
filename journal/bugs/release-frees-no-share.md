# On a disk that something else had filled, a release no longer made room for a press
Kind: promise. State: fixed.

**Found by** a model, who saw that a fix had changed the sizes in a test.

**How it showed.** With 4 MB of marks on a full disk, releasing half of them did not let a press of 0.5 MB in. e554561 saved it.

**Cause.** Since [the share follows the disk](small-disk-press-hangs.md), it fell to half of what marks already had.

**Fix.** The share does not fall below the most that marks have had, within what the disk can give them. To take it from the budget again would leave a small disk no room for repair.

**Cost.** None.

**Test.** `DiskFaults.ReleasingWorksOnADiskThatSomethingElseHasFilled` has its old sizes again, and was seen to fail without the fix.
