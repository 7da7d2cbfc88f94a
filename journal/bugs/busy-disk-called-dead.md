# A disk that was only busy was declared failed every 17 s
Kind: hang. State: fixed.

**Found by** a model tester of the core. The fix for [dead disks](dead-disk-counts-as-copy.md) caused it.

**How it showed.** With syncs of 150 ms and 15 presses a second, every recorder refused writes for a second or two, and `status` said to replace its disk.

**Cause.** A file was timed for as long as it had any sync wanted, and under load one follows another.

**Fix.** Each sync is timed alone. Reads and the probe were already.

**Cost.** None.

**Test.** `DiskFaults.ADiskThatSyncsWithNoPauseHasNotStalled`, seen to fail without the fix.
