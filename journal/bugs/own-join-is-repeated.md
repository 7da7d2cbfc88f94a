# A proof's long plays repeated a game's own way to join
Kind: promise. State: fixed.

**Found by** a model tester, on e554561 too.

**How it showed.** A true fix was inconclusive in a game that aborts if one player spawns twice.

**Cause.** Each lap plays all actions of the game's own kinds again, and nothing says that one of them is a join.

**Fix.** A guess alone [gave a false proof](last-action-taken-for-leave.md) when it was made of a last action. So the play is made again
with that kind as a join only if the session has it nowhere else, the patch fails at a player's first repeat of it, the original
crashes too when it is given that action twice running, and the failing step [does not have it](own-join-in-the-failing-step.md).

**Cost.** As for [a leave](own-leave-repeated.md).

**Test.** `tests/e2e/checks/test_other_plays.py::test_a_games_own_way_to_join_is_not_repeated`, seen to fail without the fix. The two tests
after it keep false fixes out.
