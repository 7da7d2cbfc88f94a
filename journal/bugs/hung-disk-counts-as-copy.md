# A disk that hangs counts as a copy for ever
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Reads and syncs never returned, while inventories went on from the main thread. `drain` counted the copies, and
4 of 4 marks were lost with two more machines.

**Cause.** No disk call had a deadline.

**Fix.** The same as [for a dead disk](dead-disk-counts-as-copy.md). Any read, sync or probe that is 15 s overdue makes the disk
count as failing. The seconds are counted by a timer, so a paused process does not blame its disk. SIGTERM no longer waits for
such a disk.

**Cost.** A disk that stalls for 15 s is out of use until it answers.

**Test.** `FailingDisk.IsReportedAndItsCopiesAreReplacedWithinAMinute` in `src/gateway/failing_disks_test.cpp`.
