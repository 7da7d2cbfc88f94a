# A hang's mark was dropped on a full share
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** On a full share a step ran for over 10 s. The log named the mark, which was refused and never tried again.

**Cause.** `MarkJob::must_put_off` took only a crash's mark for one whose refusal nobody hears.

**Fix.** A hang's mark is put off too. The uplink copies its session to the disk at once, and tries it every two minutes. A model tester showed three faults of that. The copy kept a press that had since been refused, so it is now made again. A later copy replaced it even if that lacked the hang's steps, so once those leave the spool, the copy is renamed and left to the machine's sender. One remains: until then the locked copy makes `--send-unsent` wait, which it says. Giving each hang a file of its own, for the machine's sender, cured all three, and was undone. Another model tester showed that those files crowd out other rooms' crash marks, that the mark then has no aftermath, and that it is never tried again if the disk is full.

**Cost.** The uplink keeps the steps since the hang, within its buffers, for up to six hours of play. The limit [keeps the spool from running out of slots](refused-hang-fills-the-spool.md).

**Test.** `Unsent.AHangThatFindsTheSharesFullIsSavedOnceThereIsRoom`, `ARefusedHangIsSavedBeforeItsRoomEnds` and `ARefusedHangOutlivesItsRoomAndUplinkTogether` were each seen to fail without its part of the fix, and so was an earlier form of `TheCopyOfARefusedHangKeepsNoPressThatWasRefused`. So were `ARefusedHangKeepsItsStepsThoughTheLogsBufferIsFull` and `OrItsRoomPlaysOnForHoursAndThenFindsThemEvicted`.

**Later.** The copy says why its mark was refused, and `--send-unsent` exits 3 with that. The test is `Unsent.ASenderReturnsThoughALiveRoomHasARefusedHang`.
