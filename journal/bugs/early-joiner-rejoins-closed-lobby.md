# A true fix is `inconclusive` if its check fails once a lobby's player has come back
Kind: refusals. State: partly fixed.

**Found by** a model tester, with five small games whose players join early in the window. 0.3.0 proved all five fixes, and three are now `inconclusive`.

**Cause.** Since [a leak may come long after a join](slow-leave-leak-proved.md), a player comes back in each lap if the bug needs it. Any bug that its input sets off does. A game that has closed its lobby may then fail the check for that alone. One that crashes is excused, since the original does too.

**Fix.** A failure of that play is set aside if the game is seen to take those players' first joins and to ignore all later ones, by the world's hash. Nothing can then build up by their joins.
Both builds must also fail in that very step with neither the comebacks nor those players' inputs, so that it is no failure which the patch has put off. The play is then repeated with the recorded leavers alone.

To count a join only if moving it moves the bug was rejected. It would prove a larger pool for a leak that shows at the last joiner's first shot.

A game may also note a refused join. That could be the very leak, as when late players get a watcher's seat from the same pool. 0.3.0 proved a larger pool for three such games, so its answer was unsound there.
The failure is now set aside only if the inputs of those who come back change no step's hash in either build, and the patch passes a play in which they stay, while strangers make the visits and are noted too.
The first version looked only at the last hash, and proved a larger pool for a game that lets known players back in: a later step had overwritten what their inputs did.

**What stays.** A game whose original fails without those players' inputs. The tester's five games were not kept, so only reduced ones were tried.

**Cost.** Up to eleven long plays and two short ones, only after such a failure.

**Test.** In `tests/e2e/checks/test_obligations.py`: `test_a_fix_is_not_doubted_for_a_join_that_a_closed_lobby_ignores_or_counts`, and the two tests after it.
What stays has an expected failure in `test_open_luck.py`.
