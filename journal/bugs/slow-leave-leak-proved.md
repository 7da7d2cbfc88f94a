# A leak that comes over a second after a leave was proved fixed
Kind: wrong answers. State: partly fixed.

**Found by** a model tester, as slow-leave-leak-proved.

**How it showed.** "Fixed" for a patch that made room for five corpses in place of four. The player had joined before the window, and the corpse came 1.5 s after the leave. The recording had its start.

**Cause.** `is_just_before_the_bug` lets long plays repeat such a leave only if it came in the last second before the bug.

**Fix.** Any earlier leave in the window counts too, and so does any earlier join, which had the same limit. The original first plays without those moves. If the bug then no longer comes in its step, one more long play has those players come back in each lap.
To repeat them without asking had doubted true fixes in a game that takes joins only in its lobby: see [old-players-leave-proved](old-players-leave-proved.md).

**What stays.** A leak whose last leave came before the window.

**Cost.** One short play, and perhaps a long one. The session's log is read for the joins. In a game whose bug any leave moves, a true fix is `inconclusive` if the patch fails when a player who has left comes back.

**Test.** In `tests/e2e/checks/test_obligations.py`: `test_a_leak_that_comes_a_while_after_an_old_players_leave_is_not_proved` and the test after it, seen to fail without the fix.
What stays has an expected failure: `test_open_luck.py::test_nor_is_one_whose_leave_came_before_the_window`.
