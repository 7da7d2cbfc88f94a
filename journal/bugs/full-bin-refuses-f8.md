# With a full bin and no quorum, F8 was refused at half the share
Kind: other promise. State: fixed.

**Found by** a model tester.

**How it showed.** In `full-bin-refuses-f8`, two of five recorders were down, and a press was refused as `share_full` at 49%.

**Cause.** Only a purge could free the bin's room, and a purge needs a quorum.

**Fix.** If the ledger does not answer, the recorder [thins its bin](../thinning-the-bin.md). If only last copies are left, the press waits for the ledger, as it does for a network. The case now saves presses until it stops, at 62%.

**Cost.** Such a press first waits 1.5 s for the ledger. A command's mark fails as unavailable, and names the bin.

**Test.** `Bin.WithNoQuorumANewMarkTakesItsSpareCopies` and `Bin.APressWaitsForThePurgeThatItNeeds`. They replace an expected failure that had one copy of each mark, and wished for 10 MB of marks on a disk that has room for 8.
