# A room that took over had an empty `tmpfile()`
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** A game kept state in a `tmpfile()`. `--take-over` played on with that file empty, and said nothing.

**Cause.** The new room opens each file again by its path, and so made the removed one afresh. Only the recorded process had its bytes.

**Fix.** The world notes each open file that the game removes by the path that it opened. `--take-over` refuses a world that can still read one, and says why.

**Cost.** A game that always writes such a file before it reads it is refused too. The game must be rebuilt.

**Test.** `test_no_room_takes_over_a_world_whose_file_has_no_name` in `tests/e2e/replay/test_restored_process.py`, seen to fail without the fix.
