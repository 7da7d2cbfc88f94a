# An uplink that restarted during a level load made a gap
Kind: re-run. State: fixed.

**Found by** a model tester of [the fix for level loads](level-load-makes-gap.md).

**How it showed.** It was killed while 480 MiB waited in the room, and the next one dropped the oldest.

**Cause.** The time of the recorders' last progress started at zero, so a new uplink took them for stalled.

**Fix.** It starts with the uplink.

**Cost.** None.

**Test.** `Streaming.ANewUplinkLeavesThatBurstThereToo`, seen to fail without the fix.
