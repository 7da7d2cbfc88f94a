# A full ledger gives no warning
Kind: other promise. State: fixed.

**Found by** a model tester.

**How it showed.** Every edit was refused, and `status` had no warning.

**Cause.** Only the leader knew.

**Fix.** Each tick notes it in the totals, which gateways follow.

**Cost.** The warning comes up to 5 s late.

**Test.** `Operations.StatusSaysThatTheLedgerIsFull`.
