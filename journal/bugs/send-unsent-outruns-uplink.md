# `--send-unsent` exited 0 before a crashed room's uplink had written its file
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `./server; tickrec uplink --send-unsent` exited 0 in an outage, and retiring the machine then lost the crash mark.

**Cause.** The command saw only files, and an uplink writes its own up to 2 s after its room ends.

**Fix.** Each uplink keeps a locked file in `/dev/shm`, and counts in it each time that it finds its room alive. The command waits for every uplink of its writer to end or to count twice. A flag that the uplink sets when its room ends would have left the race open.

**Cost.** Four writes a second to memory for each uplink. The command takes a second longer where rooms run.

**Test.** `tests/e2e/record/test_unsent.py::test_it_waits_for_an_uplink_that_has_yet_to_see_its_room_end`, seen to fail without the fix.
