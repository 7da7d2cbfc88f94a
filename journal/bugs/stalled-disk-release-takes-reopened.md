# A release that waited on stalled disks took a mark that was reopened meanwhile
Kind: loss. State: fixed.

**Found by** a model tester of [an earlier fix](interrupted-release-takes-reopened.md).

**How it showed.** The holders' syncs stalled for 10 s, and the release lost its gateway. An edit was acknowledged, the disks woke, and the mark was released.

**Cause.** A recorder reports a tombstone only once it is synced, so its fresh report left out one that it had taken.

**Fix.** A recorder that is asked to report now first syncs the tombstones that it has taken. One that cannot counts as unheard.

**Cost.** A fresh report can wait for one sync.

**Test.** `InterruptedRelease.StopsEditsWhileAStalledDiskHasIt`, seen to fail without the fix.
