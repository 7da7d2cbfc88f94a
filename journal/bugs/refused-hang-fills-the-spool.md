# After a refused hang, an unpaced room filled its spool, and its uplink crashed again and again
Kind: hang. State: fixed.

**Found by** a model tester of [the fix](hang-mark-dropped-on-full-share.md) that caused it.

**How it showed.** A bot room played on for 262,000 runs of its log. The uplink then ran out of slots at each start, and the log got gaps.

**Cause.** The hang's steps were kept for six hours by the clock, and slots go by seconds of steps.

**Fix.** They are kept for six hours by either. A model tester found that a hang which is saved after that had no aftermath: the uplink asked the recorders only for the window's pieces. It now asks for the aftermath's too.

**Cost.** An unpaced room gives a refused hang's steps up sooner.

**Test.** `Unsent.AnUnpacedRoomDoesNotFillItsSpoolAfterARefusedHang` and `AHangThatIsSavedHoursLaterHasItsAftermath`, each seen to fail without the fix.
