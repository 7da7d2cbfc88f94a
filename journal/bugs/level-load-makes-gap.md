# A level load, or an unpaced room, made gaps with no fault
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** A room that read 10 MiB in each of 16 steps lost four of them. An unpaced room of 64 bots lost half of its steps.

**Cause.** The ring had 64 MiB, and was read every 250 ms. An unpaced room waited for checkpoints but not for space. The uplink took the whole ring at once, and shed what passed its own buffer.

**Fix.** The room wakes the uplink after each 2 MiB. Readings may fill a ring of 1 GiB, since no uplink keeps up with 48 MiB a step; actions keep their 64 MiB. An unpaced room waits while 8 MiB are unconfirmed and the uplink is moving. The uplink reads a backlog in parts. It leaves it in the room while the recorders are working through half a buffer, if the room can wait. A room's end counts only once its log has been read.

**Cost.** A room whose uplink is frozen can use 1 GiB for readings, not 64 MiB. An unpaced room runs no faster than its recording, and waits 15 s once for a frozen uplink. A paced room that reads over 1 GiB more than can be stored still has a gap, which the limits state.

**Test.** `tests/e2e/record/test_log_backlog.py::test_a_level_that_is_read_faster_than_it_is_stored_makes_no_gap` and `tests/e2e/record/test_log_backlog.py::test_an_unpaced_room_waits_for_its_uplink`, seen to fail without the fix, and `Streaming.ABurstPastTheBufferIsLeftInARoomThatCanKeepIt`. By hand, 720 MiB of noise that was read in 1.1 s reached three recorders whole, and F8 was answered after 20 s.
