# A crash in an outage lost its mark if the home was read-only or the disk was full
Kind: loss. State: fixed.

**Found by** two model testers. The manual had stated the disk's limit.

**How it showed.** A room ran as a user with no home, or on a nearly full disk. It crashed in an outage, its uplink was stopped, and no mark was ever listed.

**Cause.** There was one folder, and it was first tried when it was needed.

**Fix.** A copy goes to the first of three folders that takes it: the named one, and private ones in `/var/tmp` and `/dev/shm`. Senders read all three. Only pending marks take a spare for want of room. A copy also has a name of its own now, since it used to replace the earlier one before it was synced. If all three are full, the mark still waits in the uplink's memory, with an error in the log.

**Cost.** Up to 4 GiB more in each spare, and never over half of what is free.

**Test.** `tests/e2e/record/test_unsent.py::test_a_crash_in_an_outage_is_kept_though_the_home_cannot_be_written`, seen to fail without the fix, and `Unsent.AMarkThatDoesNotFitGoesToASpareFolder`.
