# One recorder's crash just after F8 left the mark with none of its screenshots
Kind: loss. State: partly fixed.

**Found by** a model tester of the clients.

**How it showed.** With 16 players uploading 400 kB a second, a recorder was killed 5 s after the press. The mark held 0 of 33 screenshots that had all been confirmed, and listed no drop.

**Cause.** A screenshot is stored on one recorder until a mark holds it. The uplink freed stored ones oldest first, an F8's own too, and the hold left out for good whatever it could not fetch.

**Fix.** An F8's own stays in the uplink while any routine one can go. Those that were out of reach are tried again a minute later. Still open: if their recorder stays away, the mark lacks those routine screenshots, and only the room's log says so. Counting them as dropped was rejected, since they are also counted as stored and may come back. Three copies of each would triple most of a room's traffic.

**Cost.** None.

**Test.** `Streaming.AMarkGetsItsOwnScreenshotAtOnceAndTheRestWhenTheirRecorderIsBack`. `tests/e2e/test_open_bugs.py` expects `ScreenshotsThatGoWithTheirRecorderAreHeldOrCounted` to fail.
