# A hang's mark was dropped on a full share
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** On a full share a step ran for over 10 s. The log named the mark, which was refused and never tried again.

**Cause.** `MarkJob::must_put_off` took only a crash's mark for one whose refusal nobody hears.

**Fix.** A hang's mark is put off too. It gets a file of its own in the unsent folder at once, which the machine's sender tries every two minutes. Two designs failed first. Keeping it in memory until the room's end lost it with a room and uplink that were killed together. Retrying it in the uplink, with the session's usual copy on the disk, had three faults that a model tester showed: the locked copy made `--send-unsent` wait for good, a later copy replaced it with one that lacked the steps, and it kept a press that had since been refused.

**Cost.** The mark has no aftermath. If no folder takes the file, the uplink keeps the steps, within its buffers, for up to six hours of play. That limit has no test.

**Test.** `Unsent.AHangThatFindsTheSharesFullIsSavedOnceThereIsRoom`, `ARefusedHangIsSavedBeforeItsRoomEnds`, `ARefusedHangOutlivesItsRoomAndUplinkTogether` and `ARefusedHangsFileIsNeverReplacedAndHasNoOtherMark`. Each was seen to fail without its part of the fix.
