# Released marks are purged within seconds, with no new mark made
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Balancing, a restart, one filled disk, a lowered budget or a small zone purged marks that had been released seconds before. Nine scripts showed it, such as `release-alone-purges`.

**Cause.** A recorder asked for a purge whenever its holds passed a level, whatever had raised them or lowered it. A repair that did not fit asked too.

**Fix.** Only a hold from its maker earns a purge, of about its own size. `held_at_release_bytes_` is gone. Purging only for a hold that waits was rejected, since the bin would then take the room that F8 needs with no quorum.

**Cost.** A recorder whose bin filled it refused repairs, until [it could thin that](bin-blocks-repair.md).

**Test.** `Bin.RepairPurgesNothingAndANewMarkOnlyItsOwnSize` and `Bin.ALoweredBudgetOrAFilledDiskPurgesNothing`.

**Also shown by** lower-budget-purges-bin, full-disk-purges-bin, over-share-restart-purges-bin, restart-purges-bin, full-zone-purges-bin.
