# An ended room's backlog kept live rooms from having a base
Kind: loss. State: fixed.

**Found by** a model tester, on three recorders of 12 MB. A live room's steps of two seconds ago could be neither re-run nor marked by a command, for minutes.

**Cause.** A killed room had left 19 MB of log. Its sender counted as a live stream, so each try evicted live rooms' bases before it was refused. It then began again, many times a second.

**Fix.** Such a backlog evicts only old history, and stops where eviction starts. An ended session would not be kept past that anyway. After a refusal the sender rests.
We could have taken the log and evicted its start, which would end the tries. But the room's disk has the only whole copy, and an operator may yet add room.

**Test.** `Evicting.AnEndedRoomsBacklogTakesOldHistoryButNoLiveRoomsBase`.
