# One room can fill the share of all
Kind: security. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** One session's marks, one a minute, filled a recorder's share. Another room's mark was then refused.

**Cause.** Limits are on each tester's rate, and there is no quota for a room.

**Fix.** None was tried.

**Test.** Expected to fail: `EarlyMoments.DISABLED_OneRoomDoesNotFillTheShareOfAll`.
