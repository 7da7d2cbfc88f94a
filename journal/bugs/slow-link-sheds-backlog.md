# Large files on a narrow link made a gap, with no fault
Kind: re-run. State: fixed.

**Found by** a model tester of [the fix for level loads](level-load-makes-gap.md).

**How it showed.** An unpaced room read eight files of 46 MiB over 100 Mbit/s. The same bytes in smaller files made none.

**Cause.** Recorders counted as stalled after 10 s with no whole run taken, and one run took longer. The room likewise gave its uplink up after 15 s with no record confirmed.

**Fix.** Every message that brings a recorder something that it lacked is progress, but for clients' uploads, which would hide a real stall. An uplink that leaves the log in its room on purpose tells the room so.

**Cost.** None.

**Test.** `Streaming.SoDoesOneWhoseLinkTakesLongOverEachRun`, seen to fail without the fix.
