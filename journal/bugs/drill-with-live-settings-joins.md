# Backups that are tried with the unchanged live settings join the cluster, and take marks with them
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** Copies of three folders were started at other addresses with the live `server.toml`, and later deleted. Up to 14 of 80 marks were lost. The manual said that such a copy stops.

**Cause.** [Only a copy with all-new gateways stops](restore-drill-takes-marks.md). Any other takes a new id, and is a live recorder.

**Fix.** A folder that wakes at another address is [fenced](../bin-and-fence.md) until an operator says that it has moved.

**Cost.** A recorder that really moves, or is cloned, needs `tickrec move`.

**Test.** `Fencing.ADrillsRecorderWithTheLiveSettingsTakesNoLiveMark`.
