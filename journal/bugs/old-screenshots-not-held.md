# A mark held no screenshots or frames that were over three minutes old
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** F8 said saved after an outage of 200 s, or after a note that took as long to type, or with a lead of five minutes. The mark held none of its window's screenshots, not even the F8's own, and listed no drop. The recorders still had them, as unmarked history.

**Cause.** The uplink forgets a client's piece after 180 s, and recalled only the log and checkpoints from the recorders.

**Fix.** It notes up to which step it has forgotten clients' pieces. For a mark that starts before that, it asks its recorders for them. To remember them while a press waits was rejected: it cures only the outage, and a refused hang's would fill the spool. At first it asked at the front of the queue for clients' holds, and waited 5 s. A model tester showed that with one silent recorder each mark then waited in turn, so it now asks before it queues, for a second.

**Cost.** One more call to each recorder for such a mark, and a larger hold. What has been evicted by then, or is on a recorder that does not answer within a second, is not held and is listed as no drop.

**Test.** `Streaming.AMarkKeepsItsScreenshotsThoughItsPressWaitsForMinutes`, `SuchMarksDoNotWaitInTurnForASilentRecorder` and `ALongWindowHasItsOldScreenshotsAndItsNewOnesOnce`, seen to fail without the fix.
