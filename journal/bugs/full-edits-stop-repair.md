# Once edits filled their part of the recorders, edited marks were never repaired
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** With 114 tickets of 4 kB on budgets of 10 MB, over half the marks still had two copies 96 s after a holder was lost.

**Cause.** Repair copies a mark's edits before its holds, and those copies were refused every time. Reading showed that plain use could reach the limit of 3% too: marks that overlap cost a few kilobytes each, and a proof adds a tenth to that.

**Fix.** After four failures a mark's holds and its edits change places. Past the 3%, a mark's first kilobyte of edits is still taken, from the room of history.

**Cost.** None.

**Test.** `RepairerTest.EditsThatNobodyHasRoomForDoNotKeepTheirMarkShort` and `Edits.AFewForEachOfVeryManyMarksAreTakenBeyondThat`, seen to fail without the fix. Edits have since moved to the ledger: `Bin.ALedgerThatIsFullOfRowsLeavesRoomForReleasesAndMarks`.
