# A leave that only moved the dice was repeated, and two that each set a bug off were not
Kind: verdict. State: fixed.

**Found by** a model tester, on [the fix](failure-after-last-action-dropped.md) that looks for the action which sets a bug off.

**How it showed.** A true fix was inconclusive if some player had quit earlier, in a game that rolls once for each player. Half a fix was proved if
either of two players' last actions lit the fuse.

**Cause.** The bug had to come in the very same step without the action, and kinds were left out only one at a time.

**Fix.** A failure in another step counts too, on the recorded inputs or in a long play, if the patch gets past it. The kinds that are not needed
singly are also left out together.

**Cost.** Up to four more plays for each such kind, two of them long.

**Test.** `tests/e2e/checks/test_other_plays.py::test_a_leave_that_only_moves_the_dice_is_not_repeated` and `test_so_are_two_of_which_either_sets_it_off`,
seen to fail without the fix.
