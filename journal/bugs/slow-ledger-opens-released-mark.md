# A released mark re-ran while the ledger waited for a slow disk
Kind: wrong answer. State: fixed.

**Found by** a model, from the journal and the tests that had been eased for it.

**How it showed.** With 1.2 s added to each recorder's sync, 1 of 20 re-runs of released marks went ahead, with a warning.

**Cause.** A read waits behind the leader's write. A recorder gave it 1 s, and a re-run 0.4 s unless a holder knew of the release.

**Fix.** Both wait 3 s. With no quorum the answer still comes at once.

Disks so slow that the keepers cannot keep a leader, about 2 s for a sync, are a lost quorum. A mark then opens with the warning, since a release that holders know of may have been undone.

**Cost.** A re-run waits for an election that is under way, and up to 3 s if all the keepers that are asked are frozen.

**Test.** `WithoutGateways.AReleasedMarkIsRefusedThoughTheLedgerWaitsForSlowDisks`.
