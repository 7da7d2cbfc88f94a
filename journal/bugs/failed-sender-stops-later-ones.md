# After its sender had met a damaged file, an uplink started no other
Kind: loss. State: fixed.

**Found by** a model tester of an earlier fix.

**How it showed.** A sender set a damaged session aside and exited 2. Sessions that came later stayed on the disk, crash marks included, until another room opened on that machine.

**Cause.** The uplink took any failure to mean that the next sender would fail too.

**Fix.** It remembers which sessions were there when the sender started, and after a failure starts another for any that is new.

**Cost.** None.

**Test.** `tests/e2e/record/test_unsent.py::test_a_room_whose_sender_met_a_damaged_session_still_sends_the_next`, seen to fail without the fix.
