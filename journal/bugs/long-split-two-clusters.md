# After a split of an hour, the smaller side took itself for the whole cluster
Kind: verdict. State: fixed.

**Found by** a model's reading of the code.

**How it showed.** In a test, two recorders and a gateway were cut off for an hour. Its lists then named no silent recorder, and it called an unheard one safe to stop. With a third recorder added, it said that a mark of the other side did not exist.

**Cause.** A gateway that heard under three machines forgot the rest after an hour, since it could store no word of an operator. That assumed that it would never hear three again.

**Fix.** Time alone forgets a recorder only while more than half the machines are heard.

**Cost.** A cluster that loses all but two machines at once no longer writes them off by itself. If every gateway then restarts, older marks wait until one is back, or [the dead are given up](two-survivors-refuse-marks.md). Their steps can be re-run meanwhile.

**Test.** `Membership.TheSmallerSideOfALongSplitDoesNotTakeItselfForTheCluster`, seen to fail without the fix. `GatewayTest.AClusterThatHasShrunkToTwoMachinesStillShowsItsMarks` demanded the fault: four of six went at once, which cannot be told from that split. They now go one by one there, and `FourMachinesOfSixThatGoAtOnceAreStillMissedAfterAnHour` has the old case.
