# Half a fix was proved if the bug could also come by a slower way
Kind: verdict. State: partly fixed.

**Found by** a model tester. The fix for [a leave that only moved the dice](needed-leave-misjudged.md) caused it.

**How it showed.** A player's last action filled a pool, and so did a timer every 9,000 steps. A patch that only made the pool larger was proved.

**Cause.** The original failed without that action too, in another step. So the action was taken for a leave that had only moved the dice, and no play repeated it.

**Fix.** Such an action is repeated in a long play. If the patch fails that, it gets the play again with the player coming back each time, which is right for a true leave,
and the failure stands unless it passes. Dropping only the long play without the action would have left the same hole for a quicker timer.
A player whose join is not known cannot come back, and a model tester showed that this refused a true fix on an export. To take the action for a leave if both builds crash when it comes twice was built and undone:
that crash may be the bug itself, and another tester had half a fix proved through it.

**Cost.** One or two more long plays. A true fix is `inconclusive` if that player's join is not kept, and the game fails for a player who has gone.

**Test.** `tests/e2e/checks/test_other_plays.py::test_and_one_that_is_only_the_quicker_way_to_the_bug`, seen to fail without the fix. So was the test after it, with the undone rule. The next guards a true leave, and is expected to fail where the join is not known.
