# A second leave was held against the fix of another bug
Kind: promise. State: fixed.

**Found by** a model tester. The fix of [a second use that was taken for a second leave](second-use-taken-for-second-leave.md) caused it.

**How it showed.** A true fix was inconclusive if a player who leaves by a kind of the game's own is erased 30 steps later, or left one step before the bug.

**Cause.** The original had to fail on a second leave in the very next step. The player was still there then, or that was the bug's step.

**Fix.** The repeat is tried 1, 2, 4 and so on steps later, up to a lap, with no other action in between.

**Cost.** Up to about a dozen short plays of the original, when a long play fails at such a leave. The fix stays inconclusive if the bug needs no action,
and comes before the player is erased.

**Test.** `tests/e2e/checks/test_other_plays.py::test_nor_if_the_player_lingers_or_left_just_before_the_bug`, seen to fail without the fix.
