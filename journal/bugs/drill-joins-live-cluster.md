# A backup that was tried beside its cluster still joined it, in four ways
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The drill's gateway had the live `server.toml`, or a drill recorder had an empty folder, or a seed was new or spelt otherwise than the folder remembered. Live presses were then saved on the drill, and 1 to 8 of 20 went with it.

**Cause.** The [first fix](restore-drill-takes-marks.md) left out the addresses that a folder knew. Any server with the live settings, and no such folder, is a bridge.

**Fix.** Nothing but its credentials can tell a drill's gateway from one more live gateway. So the manual now has a drill run `tickrec init`, which no live server accepts. For a drill that does not, a folder remembers where it was before it moved. If a gateway or the roster names that address, and a recorder with its id answers there, it is a backup that has met its cluster. It then stops, and says why. A release through a gateway that has the live settings is still a live release. That has no fix: it is started just as a new live gateway is.

**Cost.** None.

**Test.** [Fencing and the bin](../bin-and-fence.md) have since replaced that code: `Drill.TakesNoMarkThoughAnEmptyRecorderJoinsItToTheLiveCluster` and `Fencing.ADrillsGatewayWithTheLiveSettingsDestroysNoLiveMark`.
