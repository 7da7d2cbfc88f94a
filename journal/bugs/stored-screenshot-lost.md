# One recorder's crash just after F8 left the mark with none of its screenshots
Kind: loss. State: fixed.

**Found by** a model tester of the clients.

**How it showed.** With 16 players uploading 400 kB a second, a recorder was killed 5 s after the press. The mark held 0 of 33 screenshots that had all been confirmed, and listed no drop.

**Cause.** A screenshot is stored on one recorder until a mark holds it. The uplink freed stored ones oldest first, an F8's own too, and the hold left out for good whatever it could not fetch.

**Fix.** An F8's own stays in the uplink while any routine one can go. Those that were out of reach are tried again a minute later. If their recorder stays away, the mark lacks those routine screenshots, which were never promised, and lists each as dropped with the cause `out_of_reach`. So it does for frames. That was first rejected, since they are also counted as stored and may come back. Now each leaves the count of stored ones, once, and a later mark still takes it if it does come back. Three copies of each would triple most of a room's traffic.

**Cost.** None.

**Test.** `Streaming.AMarkGetsItsOwnScreenshotAtOnceAndTheRestWhenTheirRecorderIsBack`. `Streaming.ScreenshotsThatGoWithTheirRecorderAreHeldOrCountedOnce`, whose first form was seen to fail without the fix.
