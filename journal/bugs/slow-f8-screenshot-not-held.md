# A slow F8's screenshot was left out of its mark
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** The client was told "stored", but the mark did not hold the image, which was then the first thing to be evicted.

**Cause.** The clients' hold was made once, 10 s after the press.

**Fix.** That hold notes the screenshots that are announced and still to come, and a second hold takes them. Delaying the first hold was rejected: it would put the frames at risk. An image that takes over two more minutes is still left to the unmarked history.

**Cost.** One more hold, only for such marks.

**Test.** `Streaming.AMarkKeepsItsOwnScreenshotThoughThatComesAfterItsAftermath`, seen to fail without the fix.
