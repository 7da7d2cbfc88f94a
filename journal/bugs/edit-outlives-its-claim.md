# A slow edit was acknowledged after a release by filter had taken its mark
Kind: loss. State: fixed.

**Found by** a model tester, by reading. It was then shown with the real servers in simulated time.

**How it showed.** A gateway took 3 s to claim a mark and hear from its holders, and its reopening then spent 5 s in the network. Another gateway released the mark as `fixed`, and the reopening was acknowledged after that. With stalled disks, two edits with the same `was` both succeeded.

**Cause.** A claim lasts 8 s, and an edit could be stored for 6 s from whenever it was ready.

**Fix.** Recorders refuse an edit that comes after its claim has run out, as they do [a release](interrupted-release-takes-reopened.md). One that was taken in time, but synced too late, is not acknowledged. The caller's next try checks it again.

**Cost.** An edit that takes over 8 s from its claim gets 503, though it may have been stored.

**Test.** The three `LateEdit` tests, seen to fail without the fix.
