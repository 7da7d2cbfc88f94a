# An uplink's crash can lose the checkpoint that follows a gap, which lengthens the gap
Kind: re-run. State: open.

**Found by** the project itself, in [the journal of the spool](../uplink-spool.md).

**How it showed.** It was read in the code, and has not been seen.

**Cause.** The uplink empties the room's tray before that world is compressed and spooled. Only a session's first world stays in the tray until then.

**Fix.** Not tried yet. The tray could stay full for every base that the log depends on.

**Cost.** None.

**Test.** None yet. The kill must fall between the emptying of the tray and the end of packing, and no test can force that. The fake room keeps its checkpoints through a crash.
