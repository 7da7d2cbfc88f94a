# A failure after a player's last action was missed or dropped
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** Half a fix was proved if a player's only throw crashed the room a step later. So was a patch that passes its check, and crashes
at the action's second use.

**Cause.** The throw was guessed to be a leave, and the fifth long play repeated only the failing step's kinds. That play also counted only the
bug's own sort of failure, and only in a step with such an action.

**Fix.** The original plays the recorded inputs without each kind that is guessed to be a leave. If it then does not fail in that step, the fifth
play repeats the kind. Every failure of that play stands, since a crash at the next input is just what a dangling pointer does too.

**Cost.** One more play of the original for each such kind. A true fix is [inconclusive](own-leave-fails-later.md) if a real leave sets the bug
off, and the game crashes on the input of a player who has gone. One case that was proved is now expected to fail.

**Test.** `tests/e2e/checks/test_other_plays.py::test_a_last_action_that_sets_the_bug_off_later_is_repeated_too` and
`test_a_new_crash_after_a_players_last_action_stands`, seen to fail without the fix.
