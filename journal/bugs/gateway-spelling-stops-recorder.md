# A moved recorder stopped as a backup if its old machine spelt the gateways otherwise
Kind: hang. State: fixed.

**Found by** a model's reading of [an earlier fix](old-site-stops-restored-cluster.md).

**How it showed.** In a test, a folder moved to a new address and gateway. Its old machine started again, and named that gateway by its IP address. The moved recorder then exited.

**Cause.** The two compared their gateways as text.

**Fix.** They also compare who answers there, by the number that each gateway draws when it starts. If those gateways are down, the text still decides.

**Cost.** A backup that meets its cluster in its first 5 s stops only once it has heard its own gateway, or at the end of them.

**Test.** [Fencing](../bin-and-fence.md) has since replaced that code: `Fencing.ARecorderThatHasMovedCountsThoughItsOldMachineStartsAgain`.
