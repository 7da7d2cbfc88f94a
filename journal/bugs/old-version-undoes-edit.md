# After `recover`, an old version undoes a confirmed edit
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** All disks were lost, and the new ledger grew past a version that a page still had. That page's edit then replaced a newer one.

**Cause.** Every ledger numbered its entries from 1.

**Fix.** A ledger starts at its founder's time in milliseconds. An earlier ledger's version is then below all of its own. If a calendar was wrong it is above, and refused too.

**Cost.** A new cluster's versions have 13 digits, and take a few more bytes in each row.

**Test.** `Membership.ALedgerThatIsFoundedAnewUsesNoVersionOfTheLast`.
