# A leak that was put off by one leave was proved, if that player had joined before the window
Kind: wrong answers. State: partly fixed.

**Found by** a model tester, as old-players-leave-proved.

**How it showed.** Each leave leaked a slot. A patch that raised the limit from 4 to 5 was "Fixed".

**Cause.** A player leaves in each lap of a long play only if its join is known, and joins were read only from the window's start.

**Fix.** If such a leave comes in the last second before the failure, the kept log is read for its join, and one more long play repeats both.
The first fix did so for every leave, in all long plays. A model tester showed that this doubted true fixes in a game that takes joins only in its lobby (old-player-rejoins-closed-lobby).

**What stays.** The join may be gone with the session's start. A made-up one could have data that no room would accept. To doubt each such proof would refuse true fixes of bugs at a leave, which are proved today.

**Cost.** A true fix of a bug at a leave may be `inconclusive` if the game ignores a late join. That proof reads the session's log once more, and so does each worker that plays for it.

**Test.** `tests/e2e/checks/test_obligations.py::test_long_plays_repeat_the_leave_of_a_player_who_joined_before_the_window`. What stays has an expected failure in `tests/e2e/checks/test_open_luck.py`.
