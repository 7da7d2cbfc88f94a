# A new cluster has no ledger if a named recorder never starts
Kind: hang. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** Six recorders ran for five minutes, and a seventh in `recorders` did not. Nothing was confirmed.

**Cause.** That one may be [a survivor](../emptied-keepers.md) of an older cluster.

**Fix.** None is safe. `tickrec rebuild` ends the wait.
A second model asked whether [a recorder's note](../emptied-keepers.md#the-recorders-note) could end it, since a new recorder has none. It cannot: nor has a machine that was installed afresh.

**Test.** Expected to fail: `EarlyMoments.DISABLED_ANewClusterGetsALedgerThoughOneOfItsSeedsNeverStarts`.
