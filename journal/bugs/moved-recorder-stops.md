# A recorder that had really moved stopped as a backup when its old machine was started
Kind: hang. State: fixed.

**Found by** a model tester of [the fix](drill-joins-live-cluster.md), which caused it.

**How it showed.** After a power cut the old machine booted first, on its stale folder. The live recorder then exited at every start.

**Cause.** Any new address with any change of settings counted as a possible backup.

**Fix.** Only one whose gateways are all new does. Others take a new id, as before. A folder of e554561 has not stored its gateways, so one that is moved and upgraded at once still counted, until [the next fix](old-site-stops-restored-cluster.md).

**Cost.** None.

**Test.** [Fencing](../bin-and-fence.md) has since replaced that code: `Fencing.ARecorderThatHasMovedCountsThoughItsOldMachineStartsAgain`.
