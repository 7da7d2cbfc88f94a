# A sender with former addresses kept a crash's mark on the disk
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** A background sender started in an outage, and the cluster came back at other addresses. New rooms saved marks, but the crash mark was not sent in 11 minutes, and `--send-unsent` waited in silence.

**Cause.** The sender reads its settings once and never ends. It held the file's lock for turns of five minutes, and its token's lock for good, so no room started another.

**Fix.** A sender that nobody has answered for 15 s says so, and lets go of the file for 3 s. The senders' lock is named after the addresses too, and a room starts its own sender if another one runs. Ending a sender when its settings file changes was the first idea, but addresses also come from flags and variables. Probing the cluster before a claim was the second, but would miss the recorders that only the file and the cache name.

**Cost.** In an outage a sender reads each file every 18 s, where it did every five minutes. If the cluster moves during a turn, the rest of that turn is waited out.

**Test.** `test_a_sender_with_former_addresses_keeps_no_crash_from_the_next_room` in tests/e2e/record/test_endings.py, seen to fail without the fix.
