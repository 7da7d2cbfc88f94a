# A true fix is `inconclusive` if its check fails once a lobby's player has come back
Kind: refusals. State: open.

**Found by** a model tester, with five small games whose players join early in the window. 0.3.0 proved all five fixes, and three are now `inconclusive`.

**Cause.** Since [a leak may come long after a join](slow-leave-leak-proved.md), a player comes back in each lap if the bug needs it. Any bug that its input sets off does. A game that has closed its lobby may then fail the check for that alone. One that crashes is excused, since the original does too.

**Fix.** None. To count a join only if moving it moves the bug would prove a larger pool for a leak that shows at the last joiner's first shot. That wrong answer is worse than this refusal.

**Test.** `tests/e2e/checks/test_open_luck.py::test_a_fix_is_not_doubted_for_a_join_that_a_closed_lobby_ignores`, which is expected to fail.
