# A sender with former addresses keeps a crash's mark on the disk
Kind: promise. State: open.

**Found by** a model tester.

**How it showed.** A background sender started in an outage, and the cluster came back at other addresses. New rooms saved marks, but the crash mark was not sent in 11 minutes, and `--send-unsent` waited in silence.

**Cause.** The sender reads its settings once and never ends. It holds the file's lock for turns of five minutes, and its token's lock for good, so no room starts another.

**Fix.** None was tried, for lack of time. By the code, naming the lock after the addresses too is not enough: a room starts a sender only if it can claim a file. The sender should end when its settings file changes.

**Cost.** None.

**Test.** `test_a_sender_with_former_addresses_keeps_no_crash_from_the_next_room` in tests/e2e/test_endings.py, expected to fail.
