# Nothing is repaired while every gateway is down, and rot can stay unseen for 35 hours
Kind: loss. State: partly fixed.

**Found by** a model, reading the manual.

**How it showed.** The manual admits both. Three faults within that time lose a mark.

**Cause.** Gateways plan repairs, and a damaged copy asked one for the other holders. The scrub reads 4 MB/s.

**Fix.** A damaged copy now finds the other holders through the directory, and mends itself with no gateway. New copies still need
one. To plan them among recorders, each would need the gateway's view of who is silent, which was not attempted. Rot is found only
by reading, so a faster scrub would shorten that time but not remove it.

**Cost.** None.

**Test.** `SickDisk.ThatRotsIsMendedWithNoGateway` in `src/gateway/failing_disks_test.cpp`.
`tests/e2e/test_repair_limits.py::test_a_wiped_disk_gets_its_marks_back_with_no_gateway` is expected to fail.
