# A tight recorder drops a base, and answers as if it had stored it
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Two of three recorders had no room for a room's bases for a while. When the third's disk died, a live session lost eight minutes, with no drop counted.

**Cause.** The reply did not name what was passed over, so the uplink freed the base. The recorders then evicted the log that had no base.

**Fix.** The reply names such bases. The uplink counts no copy there, offers them again every 20 s, and counts a drop if it must shed one. Offering only the base again failed, since its log was gone. So the uplink keeps that too, and sends it again.

**Cost.** While recorders are tight, an uplink's buffers fill up to their limits. A room that ends meanwhile does not wait for them.

**Test.** `TightDisks.GetTheBaseThatTheyPassedOverOnceTheyHaveRoom`.
