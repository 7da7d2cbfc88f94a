# A restored or upgraded cluster stopped as a backup when its old machines came back
Kind: hang. State: fixed.

**Found by** a model tester of the operator's tools, in two forms. The [fix for backups](drill-joins-live-cluster.md) caused it.

**How it showed.** A cluster was restored at new addresses with a new gateway, or e554561 was upgraded by copying its folders to new machines. Later the old machines started first. All live recorders exited at every start, and the marks since the move were listed as lost.

**Cause.** A folder that had once moved to other gateways took any namesake at its old address for the live one. A folder of e554561 has stored no gateways, so any move of one counted.

**Fix.** A recorder's answer to a ping names the gateways of its settings. A namesake that shares one is in this cluster, and one of the two takes a new id, as in e554561. So does a namesake that is too old to say.

**Cost.** A backup that is tried with the live credentials beside recorders of e554561 no longer stops by itself. An old machine that spelt every gateway otherwise needed [another fix](gateway-spelling-stops-recorder.md).

**Test.** [Fencing](../bin-and-fence.md) has since replaced that code: `Fencing.ARecorderThatHasMovedCountsThoughItsOldMachineStartsAgain`.
