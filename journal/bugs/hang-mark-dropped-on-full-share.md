# A hang's mark was dropped on a full share
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** On a full share a step ran for over 10 s. The log named the mark, which was refused and never tried again.

**Cause.** `MarkJob::must_put_off` took only a crash's mark for one whose refusal nobody hears.

**Fix.** A hang's mark is put off too. At first it was tried again, and copied to the disk, only when its room had ended, so it went with a room and uplink that were killed together. Now it is copied at once, and tried every two minutes while the room lives.

**Cost.** The uplink keeps the steps since the hang, within its buffers, for up to six hours of play. The limit keeps the spool from running out of slots, and has no test.

**Test.** `Unsent.AHangThatFindsTheSharesFullIsSavedOnceThereIsRoom`, `ARefusedHangIsSavedBeforeItsRoomEnds` and `ARefusedHangOutlivesItsRoomAndUplinkTogether`. Each was seen to fail without its part of the fix.
