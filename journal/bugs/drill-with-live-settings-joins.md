# Backups that are tried with the unchanged live settings join the cluster, and take marks with them
Kind: loss. State: open.

**Found by** a model tester of the operator's tools.

**How it showed.** Copies of three folders were started at other addresses with the live `server.toml`, and later deleted. Up to 14 of 80 marks were lost. The manual said that such a copy stops.

**Cause.** [Only a copy with all-new gateways stops](restore-drill-takes-marks.md). Any other takes a new id, and is a live recorder.

**Fix.** None. Such a copy has the same disk, settings and credentials as a machine that was cloned to grow the cluster, or a restored recorder whose old machine has come back, and both of those must serve. Only the operator knows which it is. The manual now says what happens.

**Cost.** None.

**Test.** Expected to fail: `Membership.DISABLED_ADrillsRecorderWithTheLiveSettingsTakesNoLiveMark`.
