# A hang's mark was dropped on a full share
Kind: loss. State: partly fixed.

**Found by** a model tester.

**How it showed.** On a full share a step ran for over 10 s. The log named the mark, which was refused and never tried again.

**Cause.** `MarkJob::must_put_off` took only a crash's mark for one whose refusal nobody hears.

**Fix.** A hang's mark is put off too, and goes to the unsent folder when its room ends. It is not tried again, or copied to disk, while the room plays on.

**Cost.** The uplink keeps the steps since the hang, within its buffers, for up to six hours of play. The limit keeps the spool from running out of slots, and has no test.

**Test.** `Unsent.AHangThatFindsTheSharesFullIsSavedOnceThereIsRoom`, which failed without the fix. `Unsent.DISABLED_ARefusedHangIsSavedBeforeItsRoomEnds` is expected to fail.
