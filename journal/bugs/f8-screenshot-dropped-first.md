# An F8's screenshot was dropped before a routine one
Kind: promise. State: fixed.

**Found by** a model tester, with the recorders paused.

**How it showed.** Of a routine screenshot and two F8s', the last was dropped as `client_quota`.

**Cause.** Routine screenshots counted against the quota for F8s'.

**Fix.** The two have separate quotas. When the room's buffer fills, routine ones go first, as before.

**Cost.** One client can have 5 MiB more waiting, within the same buffer.

**Test.** `UploadReceiverTest.ARoutineScreenshotNeverCostsThatOfAPress`, seen to fail without the fix.
