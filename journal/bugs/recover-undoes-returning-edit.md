# A recovered value undid a later edit whose ledger came back
Kind: lost data. State: fixed.

**Found by** a model tester (recover-undoes-returning-edit).

**How it showed.** A site lost power, and last night's backup was recovered onto new recorders. When the site came back whole, each field that had been edited since the backup went back to the backup's value.

**Cause.** The ledger orders the edits of one that was founded apart by their calendar times, and a recovered edit had the time of `recover`. After a rebuild, it outranked all that the old keepers handed over.

**Fix.** The ledger reads the value's true time from the edit's nonce, as `recover` does. An edit of its own past that is later than a recovered value is repeated after it.

**Cost.** That repeat shows twice in the history. A keeper of 0.2.0 still orders such edits in the old way, so finish an upgrade before you recover. Each such mark keeps both of its windows.

**Test.** `Absorb.ARecoveredValueIsOnlyAsRecentAsItsBackupWhicheverLedgerWins` and `Absorb.AnEditThatARebuildLostOutranksAnOlderValueThatWasRecoveredSince`.
