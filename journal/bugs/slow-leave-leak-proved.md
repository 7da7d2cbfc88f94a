# A leak that comes over a second after a leave was proved fixed
Kind: wrong answers. State: open.

**Found by** a model tester, as slow-leave-leak-proved.

**How it showed.** "Fixed" for a patch that made room for five corpses in place of four. The player had joined before the window, and the corpse came 1.5 s after the leave. The recording had its start.

**Cause.** `is_just_before_the_bug` lets long plays repeat such a leave only if it came in the last second before the bug.

**Fix.** None was tried, for lack of time.

**Test.** `tests/e2e/checks/test_obligations.py::test_a_leak_that_comes_a_while_after_an_old_players_leave_is_not_proved`, which is expected to fail.
