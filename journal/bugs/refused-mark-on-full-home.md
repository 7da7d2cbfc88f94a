# A mark that a full share refused was lost if the unsent folder was full too
Kind: loss. State: fixed.

**Found by** two model testers, of the operator's tools and of [an earlier fix](hang-mark-dropped-on-full-share.md).

**How it showed.** A room crashed, or ended after a hang, with the shares and its home's disk full. The uplink logged "kept for later" and exited. Nothing came once marks were released, and `--send-unsent` exited 0.

**Cause.** A refused mark had rules of its own. It took no spare folder, since it may wait long, and its uplink left it to a sender whether or not a copy had been made.

**Fix.** It is treated as a pending mark is. It takes a spare folder, and if none has room its uplink stays, and tries both the disk and the recorders again.

**Cost.** Refused marks can fill the spare folders, the one in memory included. With all full, an uplink runs until there is room.

**Test.** `Unsent.SoDoesOneThatWasRefused` and `ARefusedMarkThatFitsNowhereStaysInMemoryUntilThereIsRoom`, seen to fail without the fix.
