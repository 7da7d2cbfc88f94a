# Frames were lost behind F8's screenshots, with no drop listed
Kind: promise. State: fixed.

**Found by** a model tester, on a link of 250 kB/s.

**How it showed.** With a 3 MB screenshot every 10 s, no frame was stored after the first 35 s, and no drop was listed.

**Cause.** The uplink sent an F8's screenshots before frames. A client stops at 32 batches that have no receipt, and gave up the rest in silence when it left.

**Fix.** Frames go first. A client that leaves sends what is waiting without receipts, so the uplink stores or counts all of it.

**Cost.** An F8's screenshot waits for about 1 kB/s of frames.

**Test.** `Streaming.FramesAreSentBeforeTheScreenshotsOfPresses`, seen to fail without the fix, and `Outbox.AClientThatLeavesSendsTheFramesThatWaitedForReceipts`.
