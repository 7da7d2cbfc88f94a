# A level load deleted the rescue files
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A room read 300 MiB and was killed with its uplink. Its press and its crash had no marks.

**Cause.** The copy of the spool gave up, and deleted every rescue file, when its queue passed a size that was fixed as the room opened. A level enters that queue all at once.

**Fix.** Lag never deletes the files. When the queue passes twice the spool and 64 MiB, it is replaced by a fresh copy. The old copy stands until then, and the room's log keeps the steps that it lacks. A timer for lack of progress was rejected, since it too would delete a good copy.

**Cost.** On a disk that hangs, the queue may take twice the spool's memory and 64 MiB.

**Test.** `test_killed_together.py::test_so_is_a_room_that_has_just_read_a_large_level`. At first it passed without the fix too, by waiting the minute until the files were made again.
