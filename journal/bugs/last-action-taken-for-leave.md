# The action that crashed was taken for a leave, and left out of the long plays
Kind: verdict. State: fixed.

**Found by** a model tester. The fix of [a game's own way to leave](custom-leave-then-inputs.md) caused it.

**How it showed.** A patch that only made a leaking pool four slots larger was proved.

**Cause.** A client's last action counts as its leave if it has no other of that kind, and a leave is played only in the last
lap. The action that crashes is always the last.

**Fix.** One more long play repeats the game's own kinds that the failing step has. At first it counted only if the patch
failed in a step with such an action, [which was too little](failure-after-last-action-dropped.md).

**Cost.** One more long play, for a failure in a step with an action of the game's own.

**Test.** `tests/e2e/checks/test_other_plays.py::test_the_action_that_crashes_is_not_taken_for_a_leave`, seen to fail without the fix.
