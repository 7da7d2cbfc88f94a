# A room that ends while a recorder is tight leaves fewer copies
Kind: lost data. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** One of three recorders had no room for a base. The room ended, and that recorder never got the steps, though it had room again.

**Cause.** The uplink [offers such a base again](passed-over-base-counts-as-copy.md) only while it runs.

**Fix.** None was tried in this round. To wait would keep every ended room's uplink for as long as disks are full. Marks are not affected.

**Test.** Expected to fail: `TightDisks.DISABLED_GetItTooThoughTheRoomHasEndedByThen`.
