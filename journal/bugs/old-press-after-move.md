# A press of an old step was refused after its recorders had moved
Kind: lost data. State: fixed.

**Found by** a model tester (old-press-after-move).

**How it showed.** After `tickrec move` of a live room's three recorders, a press of a step that had left the spool waited ten minutes and was refused as `evicted`. The step was there.

**Cause.** The uplink asked only the addresses that it had used.

**Fix.** While those are silent it asks a gateway where they are now, by their ids. `Place` has a new optional field for that.

**Cost.** With no gateway of 0.3.0 up, the press still waits and is refused. A lead-up that lies only on moved recorders is still shortened, and says so.

**Test.** `Fencing.ARoomLearnsWhereItsOldRecorderHasMoved` and `RecorderPool.FollowsTheRecordersOfAnOldStepToTheirNewAddresses`.
