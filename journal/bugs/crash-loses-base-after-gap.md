# An uplink's crash could lose the checkpoint that follows a gap, which lengthened the gap
Kind: re-run. State: fixed.

**Found by** the project itself, in [the journal of the spool](../uplink-spool.md).

**How it showed.** It was read in the code, and has not been seen in a real room.

**Cause.** The uplink emptied the room's tray before that world was compressed and spooled, and the tray had only the pages that had changed. Only a session's first world stayed there whole.

**Fix.** The room puts every page on the tray after a gap, and the tray stays full until a base from after the gap is spooled. It is the rule of the first world, for every start of a log. The room asks for every page as the first logged step begins: asking at the drop would copy the world again and again in a long gap, and the uplink may be frozen just when it would have to ask. If several gaps wait for their bases, the tray has only the newest's.

**Cost.** One copy of the whole world after each gap, in idle time, and no shortcut until its base is packed.

**Test.** `SharedFeedTest.EveryUplinkGetsTheWorldAfterAGapUntilItsBaseIsConfirmed`, seen to fail without the fix.
