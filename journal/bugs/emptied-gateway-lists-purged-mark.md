# A list had a purged mark, and did not say that it could be that old
Kind: wrong answer. State: fixed.

**Found by** `tickrec-simulate 4445092 --old` at c101d288. It has not been shown on real processes.

**How it showed.** A gateway listed a mark 14 s after its purge had been answered, in a list that claimed to be fresher than that. Recorders were silent on and off, and a gateway had been emptied 17 s before the purge.

**Cause.** That seed was not traced, but the first suspect was built as a test, and showed the same. With no quorum, a gateway gave a list's age once the doubts of its snapshot had been settled.
A slow recorder could then report a mark that had been purged before that snapshot, and nobody could be asked about it.

**Fix.** While a mark with no row in the ledger is in doubt, an unconfirmed answer gives no age.

**Cost.** A mark that is saved during the outage looks the same, so lists then say only that they may lack edits and releases.

**Test.** `LateReports.ThatCannotBeCheckedLeaveAListWithNoAge`, seen to fail without the fix.
