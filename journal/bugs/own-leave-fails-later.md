# A game's own way to leave is still repeated if the failing step has one
Kind: promise. State: open.

**Found by** a model tester.

**How it showed.** A true fix of a leave's handler is inconclusive if the game fails when a player who has gone acts or leaves again. The report says
that the action may be a leave.

**Cause.** Nothing says that the action is a leave.

**Fix.** None is possible from a recording. "A join adds the player, and a second leave aborts" is the same program as "a join fills the bag, and
a second potion aborts", with the same actions. Excusing the first [proved half a fix](second-use-taken-for-second-leave.md) of the second.
A game that uses the kinds for joins and leaves is not affected.

**Cost.** None.

**Test.** Those marked `REPEATS_A_LEAVE` in `tests/e2e/checks/test_other_plays.py`, expected to fail.
