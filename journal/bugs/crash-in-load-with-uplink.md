# A crash in a level load was saved as a kill
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A step read 450 MiB and crashed, and the uplink died with the room. The mark said killed, and re-ran as identical.

**Cause.** The room waited one second for its rescue log, which wrote the readings before the room's state.

**Fix.** The room waits for as long as the writer's thread uses the processor, up to a minute. The writer puts the failure first, then the step, then a record that says that the log is whole. Without that record the step is noted as cut short, and a re-run that lacks a reading is `inconclusive`. The note is a reading of a known kind, so 0.2.0 passes over it. A room that is only killed says nothing, so its last step is not noted.

**Cost.** A crashing room may take up to a minute to end on a slow disk. On a disk that hangs it still takes a second.

**Test.** `Rescue.AnEndingRoomWaitsForAWriterThatIsStillWorking` and `TwoFiles.SayThatACrashedStepIsCutShortUnlessTheyHaveItsEnd`. `test_stalls.py` plays cut steps to their `inconclusive` verdict.
