# One empty screenshot stopped all of a room's client uploads
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** No later screenshot of any client got a receipt, and `finish` returned false on a healthy cluster.

**Cause.** The sender takes empty content for an object that is gone. The uplink then blamed the recorder, and tried the same batch for ever.

**Fix.** A piece whose objects cannot be supplied is dropped as `invalid`, and the rest go on. That also frees unsent sessions that have one. The receiver refuses an empty image at once.

**Cost.** None.

**Test.** `Streaming.AnEmptyScreenshotIsDroppedAndHoldsUpNoOther`, seen to fail without the fix, and `UploadReceiverTest.AnEmptyScreenshotIsInvalid`.
