# A list had a purged mark, and did not say that it could be that old
Kind: wrong answer. State: open.

**Found by** `tickrec-simulate 4445092 --old` at c101d288. It has not been shown on real processes.

**How it showed.** A gateway listed a mark 14 s after its purge had been answered, in a list that claimed to be fresher than that. Recorders were silent on and off, and a gateway had been emptied 17 s before the purge.

**Cause.** Not traced. `LedgerFeed::refresh` vouches for a list's age once the doubts of its snapshot are settled, so a mark that a slow recorder reports after that is the first suspect.

**Fix.** None was tried.

**Test.** None but that seed, which has another history after any change to the servers.
