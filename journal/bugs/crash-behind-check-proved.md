# A crash was proved by a patch to an earlier failure of the check
Kind: wrong answers. State: fixed.

**Found by** a model tester, as crash-behind-check-proved.

**How it showed.** A check failed once, over 30 s before the marked crash. A patch mended that and so moved the dice. `prove --check` said "Fixed", though the patch crashed 6 of 12 rooms.

**Cause.** The other plays end 30 s after the first failure. Only the check's later failures got [plays of their own](rare-marked-bug-proved.md).

**Fix.** So does such a crash or hang, without the check. The patch must pass them, and either first differ in that very step if it takes over a second before, or pass 20 plays in which the original stops.

**Cost.** A second set of plays. For a hang, each in which the original stops waits out `--step-timeout`, so such a proof can take minutes. A true fix is `inconclusive` if the crash that its bug leads to is that late and also rare.

**Test.** `tests/e2e/checks/test_obligations.py::test_a_crash_long_after_the_checks_failure_needs_plays_of_its_own`.
