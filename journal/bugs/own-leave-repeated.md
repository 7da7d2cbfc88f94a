# A proof's fifth long play repeated a game's own way to leave
Kind: promise. State: partly fixed.

**Found by** a model tester. The fix of [the last action](last-action-taken-for-leave.md) caused it.

**How it showed.** A true fix of a leave's handler was inconclusive, in a game that aborts if a player who has gone leaves again.

**Cause.** That play repeats the failing step's own kinds, and counts a failure in any step that has one.

**Fix.** When a long play fails, the session's log is read for kinds that it has only where a leave could be. If the patch fails at a
player's first repeat of one, the play is made again with that player's recorded join before each lap, and the patch must pass
that. So a pool that real leaves use up still runs out.

Each simpler rule proves a false fix. Excusing every first repeat proves a pool that is one slot larger. Trusting the play with
joins alone proves a larger limit that a join resets. This rule [proved one too](second-use-taken-for-second-leave.md), so it now holds only for a kind
that the failing step lacks. The rest is [open](own-leave-fails-later.md).

**Cost.** A proof that fails a late play, with actions of the game's own kinds, reads the kept log and makes those plays again.

**Test.** `tests/e2e/checks/test_other_plays.py::test_a_second_leave_is_not_held_against_the_fix_of_another_bug`.
`test_a_limit_that_a_join_resets_is_still_reached` keeps the false proofs out.
