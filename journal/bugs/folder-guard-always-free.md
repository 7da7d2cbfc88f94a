# Half a fix is proved if the game's guard is a folder or a link
Kind: verdict. State: open.

**Found by** a model tester of [the fix for lock files](lock-file-always-free-in-plays.md).

**How it showed.** The game makes a folder while it saves. A patch that cures one of two ways to save twice is "Proved", and a real room still loses a save.

**Cause.** By reading: in a proof's other plays, `mkdir` and `symlink` succeed even if that play has made the name already.

**Fix.** Not tried yet. The files that a play has made are already listed, and these two calls could ask that list.

**Cost.** None.

**Test.** The case `folder` of `tests/e2e/test_locks.py::test_a_play_meets_the_games_own_guard`, expected to fail.
