# Gateways wait for a replaced disk that had an unsaved press
Kind: hang. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A disk with a press's only copy was wiped. Five minutes later `status` still counted the old recorder.

**Cause.** [A saved mark can look the same](recorders-left-unasked.md).

**Fix.** None is safe. `tickrec drain ID --lost` ends the wait.
A second model agreed: an empty folder at that address may be a mount point whose disk will return, and to forget it would call a saved mark lost.

**Test.** Expected to fail: `EarlyMoments.DISABLED_NoGatewayWaitsForAReplacedDiskThatHadAnUnsavedPress`.
