# Releases fail once edits have filled the reserve
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** 2,061 edits of 4 kB filled three recorders of 10 MB, and every release then failed.

**Cause.** Edits counted against nothing, and used the room of tombstones.

**Fix.** Edits may take 3% of a recorder, and never the last half of the ledger's allocated reserve. Drains and revocations are
exempt.

**Cost.** A recorder of 10 GB refuses edits past 300 MB.

**Test.** `Bin.ALedgerThatIsFullOfRowsLeavesRoomForReleasesAndMarks`.
