# A marked session loses its start after a rolling restart
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A room's recorders were restarted one by one, and it later got a mark. Its log from step 0 was evicted with the shares 10% full.

**Cause.** A start is spared only where all of it lies beside the mark, and the room had moved.

**Fix.** Ten seconds after a press, a holder that the room streams to has the session's other recorders send what it lacks. It tries for five minutes if one is silent. Doing so for every new hold failed a test of the directory's load, so a holder with no history of the session does not.

**Cost.** One look-up and one copy of the start for such a press. A holder that restarts in that time forgets the job.

**Test.** `Borrowing.ANewMarksHolderGetsTheStartThatTheRoomLeftElsewhere`.
