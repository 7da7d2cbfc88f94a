# Half a fix was proved, since a lock file was always free in other plays
Kind: verdict. State: fixed.

**Found by** a model tester, on [the fix](autosave-folder-blocks-proof.md) for games that use `mkstemp`.

**How it showed.** The game guards a save with a file that must be new. In a proof's other plays it could always be made, so the bug never came again.

**Cause.** Any change to a file was taken to work there, even if the same play had made that file.

**Fix.** A play remembers what it has made and removed. A name that it knows nothing of is free only if random bytes have just been drawn, as for `mkstemp`. Otherwise the play ends. Locks had just been given the same flaw, so a play also ends at a lock that another of its descriptors may hold.

**Cost.** Fewer plays of such a game run to their end.

**Test.** `tests/e2e/checks/test_locks.py::test_a_play_meets_the_games_own_guard`, whose first case was seen to fail without the fix.
