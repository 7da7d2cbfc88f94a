# A rebase failed if its check did not suit the build's own world
Kind: regression, never released. State: fixed.

**Found by** a model tester (`rebase-check-errs-on-own-world`).

**How it showed.** The new build spawned a foe later, and the check read that foe. `rebase` exited 2, though the converted world had the bug.

**Cause.** The check also runs on [the build's own world](../own-world-in-a-rebase.md), and its error there ended the command.

**Fix.** Such an error means that this world does not meet the bug.

**Cost.** None.

**Test.** `test_a_check_need_not_suit_the_builds_own_world` in `tests/e2e/patch/test_rebased_guesses.py`.
