# Nothing was repaired while every gateway was down, and rot could stay unseen for 35 hours
Kind: loss. State: partly fixed.

**Found by** a model, reading the manual.

**How it showed.** The manual admitted both. Three faults within that time lose a mark.

**Cause.** Only gateways planned repairs, and a damaged copy asked one for the other holders. The scrub read 4 MB/s, whatever the disk's size.

**Fix.** A damaged copy finds the other holders through the directory. A recorder that hears no gateway counts the copies of its own holds, and replaces those that are missing, with their edits. The first version counted all the time, which doubled the look-ups of a healthy fleet of 1,000. Now each recorder of a large fleet watches one other, and a survey spreads the alarm. Recorders do not drop spare copies: one that has restarted confirms nothing until a gateway has told it of releases.

The scrub's pace follows what is stored, so that a pass takes six hours. That time cannot be removed: rot is found only by reading, and to read 500 GB within repair's minute takes 8 GB/s.

**Cost.** 23 MB/s of reading on 500 GB, where it was 4. With no gateway, a reboot of over 20 s can leave spare copies, in up to 85% of a share.

**Test.** `LostCopies.AreReplaced…` in `src/gateway/lost_copies_test.cpp`, `InAnyFleet.RecordersReplaceLostCopiesWithinAMinuteByThemselves`, and `tests/e2e/cluster/test_repair_limits.py::test_a_wiped_disk_gets_its_marks_back_with_no_gateway`, which failed before. Expected to fail: `Scrub.DISABLED_ReadsALargeDiskWithinAMinute`, which checks the pace, since no test can fill such a disk.
