# A game's own way to leave is still repeated if only a later repeat fails
Kind: promise. State: open.

**Found by** a model, while fixing [the first repeat](own-leave-repeated.md).

**How it showed.** A true fix of a leave's handler is inconclusive if the game aborts once its count of players falls below zero. So it is if the
second leave fails and the player's join is no longer kept. The report says that the action may be a leave.

**Cause.** Nothing says that the action is a leave.

**Fix.** None. To a proof, the first game looks just like one whose patch raises a limit that a join resets, so excusing it proves that
patch. Without the join, no play can bring the player back. A game that uses the kinds for joins and leaves is not affected.

**Cost.** None.

**Test.** `tests/e2e/test_other_plays.py::test_a_fix_is_proved_though_a_third_leave_would_crash`, expected to fail.
