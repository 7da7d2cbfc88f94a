# A proof's plays took a file from before the window not to be there
Kind: verdict. State: fixed.

**Found by** a model tester of [the fix](plays-meet-guards-that-are-not-there.md) that caused it.

**How it showed.** A game made a file that must be new in step 1, and tried again after the bug. In the plays that worked. So a true fix was said to crash, and a patch that does crash there was proved.

**Cause.** A name that the window never used was taken to be free.

**First fix.** A proof read the 20 minutes of log before its plays, and they start with the files and folders that the game made and left there. A play ends at such a file that must be new, unless something has shown since that it is there. To answer `EEXIST` was tried first, and proved a wrong patch where another program had taken the file away. To end a play at every unknown name was not done, since no fix could then be proved for a game that makes a new file after the bug.

That left a file that is older, or whose step is no longer kept, or that got its name by a rename, or was made before a `chdir`, or by another program. A folder that another program took away before the window is taken to be there.

**Fix.** A play now ends at every unknown name, and a room logs which names are taken in a folder before it makes one: see [declared-calls.md](../declared-calls.md).

**Cost.** A true fix is `inconclusive` if its plays make a name in a folder in which the window made none.

**Test.** `test_a_play_does_not_guess_what_was_made_before_the_window` and the two after it, in `tests/e2e/checks/test_locks.py`.
