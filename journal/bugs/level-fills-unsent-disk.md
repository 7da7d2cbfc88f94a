# A level load briefly filled the disk of the unsent folder
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** A step read 240 MiB with 200 MiB free, and the disk was full for a moment.

**Cause.** The room wrote its rescue log with no look at the free space.

**Fix.** A log of over 1 MiB is written only if that leaves as much free as the log takes. Otherwise the room does without it for a while, as after a failed write.

**Cost.** One `fstatvfs` for each write of a large log.

**Test.** `test_killed_together.py::test_a_level_is_not_copied_to_a_disk_that_it_would_nearly_fill`.
