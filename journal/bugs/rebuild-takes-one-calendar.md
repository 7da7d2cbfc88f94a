# A rebuild went by one keeper's calendar
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** In `rebuild-takes-one-calendar`, the surviving recorder's calendar was three years ahead. After about one rebuild in five, every token was refused as expired.

**Cause.** The first keeper of a rebuilt ledger gave its own calendar as the agreed time, and then refused those that would have outvoted it.

**Fix.** It starts from the time that its recorder last heard agreed, and counts on until it has a second keeper.

**Cost.** None. A recorder that has restarted with a fast calendar, and has heard nobody since, has no better time to give.

**Test.** `Keepers.ARebuildDoesNotGoByItsKeepersOwnCalendar`.
