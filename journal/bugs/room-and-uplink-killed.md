# Pending presses and the crash mark went when a room was killed with its uplink
Kind: loss. State: fixed.

**Found by** the design's own notes. A model tester made it repeat.

**How it showed.** A press waited in an outage, the container was killed, and the mark was never saved.

**Cause.** The spool is memory, and was copied to the disk only after the room had ended.

**Fix.** It is also copied once a press has waited a second, and the copy is removed when all are answered. The copy says that its room was running, so a sender ends no session with it. Still open: the last second of presses and log, and the mark of the kill itself. Those need the ring in a named file, which a step would then write to. A lost machine has no fix, since a step may not wait for the network. None of this was ever acknowledged.

**Cost.** A write of the spool, about the size of a checkpoint, when a press is slow. It rests four times as long as each copy took.

**Test.** `Unsent.APressThatHasWaitedOutlivesItsRoomAndUplinkTogether`.

**Later.** [Rescue files](../rescue-files.md) keep the rest. The tests are in `tests/e2e/record/test_killed_together.py`.
