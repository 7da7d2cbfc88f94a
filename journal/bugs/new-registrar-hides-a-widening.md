# A look-up opened a widened mark with an earlier window
Kind: verdict. State: fixed.

**Found by** the simulation, at seed 1647 of 10,000.

**How it showed.** A minute after the last fault, a command found steps 0 to 8 of a mark that had been widened to 15. The next try found them all, and nothing was lost.

**Cause.** The registrar named three of the six recorders that had some hold of the mark. All three answered, so nobody else was asked, and the widest window was on the other three. Announcements are repeated only every ten minutes.

**Fix.** If all that were named have answered, and some window is on fewer than three of them, the look-up asks everybody. It is open where the registrar names just the three holders of a narrower window. To survey whenever a registrar is under ten minutes old was not tried: in a large cluster that fails often, that is a large part of all look-ups.

**Cost.** One survey more in such a look-up.

**Test.** `PartialRegistrar.HidesNoWideningIfAWindowLacksAHolder`, seen to fail without the fix, as the seed does. The next test was then expected to fail.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: a look-up asks it which windows are saved. The test is now `PartialRegistrar.NorIfItNamesJustTheFirstWindowsHolders`.
