# Released marks kept live ones short of copies
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** In `bin-blocks-repair`, shares were 47% full, one of five recorders died, and 17 of 39 live marks were still short after 80 s. `bin-blocks-repair-default-share` had 12 of 37. 0.2.0 repaired all, by purging.

**Cause.** Repair had been forbidden to purge, and every recorder's bin was as full as the next.

**Fix.** A recorder that lacks room for a repair [thins its bin](../thinning-the-bin.md): it gives up its copies of released marks that other machines confirm, and never the last. A drain no longer waits for a released mark's second or third copy if nobody has room for it. Both cases pass, in 22 s and 13 s.

**Cost.** A released mark can have one or two copies while disks are full, so one more lost disk can end its undo. Bins that hold only last copies still block repair, until `release --now`.

**Test.** `tickrec-simulate --bins`, `FullBins.*` and `Bin.RepairTakesItsThirdCopiesButNeverItsSecond`.
