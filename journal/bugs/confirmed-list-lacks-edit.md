# A confirmed list lacks an edited mark
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** A gateway did not hear a new mark's holders. For 5 s its confirmed lists lacked the mark, which had been edited at another gateway.

**Cause.** A mark that only the ledger has told of is hidden while its holders' reports may be on their way.

**Fix.** Once it has been changed, it is listed as `unreachable`.

**Cost.** None.

**Test.** `Changes.AConfirmedListHasAnEditedMarkWhoseHoldersItHasNotHeard`.
