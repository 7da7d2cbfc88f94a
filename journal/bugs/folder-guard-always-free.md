# Half a fix was proved if the game's guard was a folder or a link
Kind: verdict. State: fixed.

**Found by** a model tester of [the fix for lock files](lock-file-always-free-in-plays.md).

**How it showed.** The game makes a folder while it saves. A patch that cures one of two ways to save twice was "Proved", and a real room still lost a save.

**Cause.** In a proof's other plays, `mkdir` and `symlink` succeeded even if that play had made the name already. So did the removal of what it had removed.

**Fix.** They ask what the play has made, and [what is known of its disk](plays-meet-guards-that-are-not-there.md). A name that the recorded steps show something else to remove is no guard, or a game that hands folders to another program would seem to fail.

**Cost.** A folder that another program removes, but never within the window, is taken to stay.

**Test.** The cases `folder` and `link` of `tests/e2e/checks/test_locks.py::test_a_play_meets_the_games_own_guard`, seen to fail without the fix, and two in `test_read_back.py` for guards that are not there.
