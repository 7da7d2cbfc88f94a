# A mark never held its F8's own screenshot if the tester's link had stalled
Kind: loss. State: fixed.

**Found by** a model tester of the clients.

**How it showed.** The link stalled for 15 s around the press. The screenshot was then confirmed as stored, but the mark's export had none, and listed no drop.

**Cause.** A mark waited only for screenshots that had been announced by the end of its aftermath.

**Fix.** If the tester has a ticket, and none of their uploads has got past the middle of the aftermath, the mark waits up to two minutes more, and holds what then comes from them. Making every mark wait was rejected: each waiting mark wakes for every piece, and a flood has thousands.

**Cost.** None.

**Test.** `Streaming.AMarkKeepsItsOwnScreenshotThoughNotEvenItsAnnouncementCameInTime`. Seen to fail without the fix.
