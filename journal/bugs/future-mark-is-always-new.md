# `--newer-than` took an old mark that was dated in the future
Kind: loss. State: fixed.

**Found by** a model tester's record check, once. Its data was not kept, so the cause is that of a case built to match, with the real servers in simulated time.

**How it showed.** `newer_than=20s` matched a mark for five minutes. Its room and one holder had fast clocks, and disks had been replaced with no gateway. A release by that filter would have taken it. So it would every mark, once all clocks were put back.

**Cause.** The notes of the right time died with two disks, before they were copied. An age below zero counted as zero.

**Fix.** A mark whose every reading is over two minutes ahead has no known age, and no filter by age takes it. The first version went by the median, and a model tester showed that two fast holders then hid a right room's new mark. Once that time has come, nothing stored tells it from a new mark, as with [slow clocks](every-calendar-slow.md), so it matches for as long as a new one would.

**Cost.** A new mark does not match `--newer-than` if its room and all its holders have fast clocks.

**Test.** `FastCalendars.DoNotKeepAMarkNew`, `Operations.AMarkOfARightRoomIsNewThoughTwoOfItsHoldersWereFast` and `Operations.OldMarksAreNotNewOnceEveryCalendarIsPutBack`, seen to fail without the fix. Then expected to fail: `FastCalendars.DISABLED_DoNotMakeItNewOnceTheirReadingHasComeTrue`.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: a date that was in the future when its mark was enrolled never counts. The test is now `FastCalendars.DoNotMakeItNewOnceTheirReadingHasComeTrue`.
