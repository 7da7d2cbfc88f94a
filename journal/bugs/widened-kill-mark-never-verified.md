# A killed room's widened mark was never verified
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** The worker verified steps 1 to 1200 of a window that ends at 1201, so the proof did not count.

**Cause.** A report ends before a step in which the room was killed, if that step goes on to read a file. The worker stored the report's steps.

**Fix.** The proof covers that step if it was played to the end of its record. A record that is [cut short](crash-in-load-with-uplink.md) is `inconclusive`, and is not verified.

**Cost.** None.

**Test.** `test_stalls.py::test_a_killed_rooms_mark_is_verified_again_when_widened`.
