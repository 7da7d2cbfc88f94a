# A room that hung while the shares were full seemed to get no mark
Kind: loss. State: not a bug.

**Found by** the audit, as K7.

**How it showed.** The uplink logged the mark's id, and the audit ended without seeing it listed.

**Cause.** The mark waits on the room's disk, and is tried again every two minutes, or by the machine's sender once the room has gone.

**Fix.** None was needed. On three real recorders with full shares, a step read 3 MiB and hung. The mark was listed 119 s after the shares were made larger. With the room and its uplink killed instead, `--send-unsent` saved it at once. Both re-ran. Each was tried once.

**Cost.** None.

**Test.** `Unsent.ARefusedHangIsSavedBeforeItsRoomEnds` and `Unsent.ARefusedHangOutlivesItsRoomAndUplinkTogether`.

**Also shown by** known-7-hang-at-full-share.
