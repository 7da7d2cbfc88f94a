# Edits are refused with two of six recorders down, and just after a restart
Kind: promise. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** Two keepers died together, and edits stayed refused. With 0.7 s added to each sync, an edit after a restart of all was refused though `status` showed every recorder up.

**Cause.** The ledger needs four of five keepers, so that an old disk cannot undo a change. And a gateway waits only so long for an election.

**Fix.** None was tried. The first is [the quorum's price](../changed-fault-tests.md). The refusals are true, and say that nothing was changed.

**Test.** Expected to fail: `EarlyMoments.DISABLED_AnEditIsTakenThoughTwoOfSixRecordersFailTogether`, `EarlyMoments.DISABLED_AnEditIsTakenOnceStatusShowsAllUpAfterARestart`.
