# The crash mark of a game that failed in a server that lived on was dropped if it was refused
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** On a full share, a game threw, and its server called `finish`. That returned true, and nothing was on the disk.

**Cause.** A refused mark was kept only if the server's process was gone. But nobody hears the answer to a crash mark, even in a live server.

**Fix.** A refused crash mark is always kept. The uplink tells its room so, and `finish` returns false at once: otherwise the room would start uplinks until its patience ran out.

**Cost.** None.

**Test.** `tests/e2e/record/test_unsent.py::test_so_is_a_game_that_fails_in_a_server_that_lives_on`, seen to fail without the fix.
