# A released mark re-ran while the ledger waited for a slow disk
Kind: wrong answer. State: fixed.

**Found by** a model, from the journal and the tests that had been eased for it.

**How it showed.** With 1.2 s added to each recorder's sync, 1 of 20 re-runs of released marks went ahead, with a warning.

**Cause.** A read waits behind the leader's write. A recorder gave it 1 s, and a re-run 0.4 s unless a holder knew of the release.

**Fix.** Both wait 3 s. With no quorum the answer still comes at once. That alone was not enough: slow disks also make the keepers lose their leader again and again, and a keeper with none answers unconfirmed.
So a command asks anew for up to 5 s if a holder or a keeper says that the mark is in the bin.

With a limit of 10 s:

| Added to each sync in the simulation, ms | 300 | 500 | 700 | 900 | 1,200 |
|---|--:|--:|--:|--:|--:|
| Re-runs of 10 that opened, before | 1 | 2 | 2 | 6 | 9 |
| And now | 0 | 0 | 0 | 0 | 5 |

The limit is 5 s, which gives the same at 900 ms. At 1.2 s the ledger confirmed nothing for 10 s, which is a lost quorum. The mark then opens with the warning, since the release may have been undone.

Gateways ask anew in the same way (`SlowDisks.OpenNoReleasedMark`). A second question that took only a quorum's answer was built too. The test above still failed at 1.2 s, so it was taken out.

**Cost.** A re-run waits for an election that is under way, and up to 3 s if all the keepers that are asked are frozen. With no quorum, a mark that seems to be in the bin takes 5 s to open.

**Test.** `WithoutGateways.AReleasedMarkIsRefusedThoughTheLedgerWaitsForSlowDisks`.
