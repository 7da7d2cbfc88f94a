# A press of an old step never got its answer if its holders were cut off
Kind: hang. State: fixed.

**Found by** a model developer, in a simulation of unsent-press-waits-for-ever.

**How it showed.** The press waited its ten minutes for the three recorders that had its step, and then stayed pending.

**Cause.** The uplink still remembered those pieces, and tried to hold them. Each fetch timed out, which is no proof that an object is gone, so each attempt was followed by another.

**Fix.** After the wait, the press counts only the log that is in the spool or that some recorder lists. A model tester found the same for a step in the spool whose window begins before it, as press-at-spool-edge-hangs. That window is shortened after 30 looks of up to a second, once other recorders take the stream.

**Cost.** A press whose window has left the spool makes one more round of calls.

**Test.** `Streaming.NorForEverForOnesThatAreCutOff` and `Streaming.AWindowThatBeginsOnSuchRecordersIsShortened`.
