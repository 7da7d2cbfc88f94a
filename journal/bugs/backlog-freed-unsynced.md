# A backlog or an unsent session was deleted before any recorder had synced it
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A room's three recorders lost power together just after it had sent an outage's backlog, or an unsent session. The log had a gap of up to 2,250 steps, or 120 of 9,152 steps were left.

**Cause.** The uplink took a recorder's answer for a lasting copy. It kept a piece for 10 s from when it was made, not from when it was taken, and did not wait at all once the room had ended.

**Fix.** A `Store` names pieces, and the reply says how many of them are synced. Only then does the uplink free a piece, or finish and delete its rescue and unsent files. A live room names a piece 3 s after it was taken, in a call that it makes anyway, and that waits for nothing. It waits for a sync when the room has ended, or when an eighth of the log's buffer is unsynced. A recorder of 0.2.0 says nothing, so its copy counts if it has not restarted after those 3 s. A folder recording is synced as its room ends.

At first every such call waited. A disk's hiccup then held up the stream, and would have moved rooms between recorders. A counter of the recorder's syncs was considered. It would have had to cover segments whose sync had failed, and named pieces need no such state.

**Cost.** About 100 bytes more for each piece and recorder. An ended room waits for one sync, or for 3 s with older recorders. A full buffer still sheds what was taken and not synced, before anything else is lost.

**Test.** `Streaming.KeepsABacklogUntilItsRecordersHaveSynced` and `Streaming.IsNotFinishedUntilItsRecordersHaveSynced`.

**Also shown by** unsent-deleted-unsynced.
