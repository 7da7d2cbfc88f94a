# A patch that leaked files was "Equivalent"
Kind: verdict. State: partly fixed.

**Found by** a model tester.

**How it showed.** It forgot to close each save's file. It had 30 of the room's 64 open at the mark, and its live room soon could not save.

**Cause.** Only the positions in files that both builds read were compared.

**Fix.** It is a doubt if the patch has a path open twice more than the original, or five more files in all. To doubt any new file would doubt every patch that adds a log.
**A slower leak still passes**, since it cannot be told from that.

**Cost.** A patch that opens five new logs is `inconclusive`.

**Test.** `test_files_that_are_not_closed` in `tests/e2e/patch/test_leaking_patches.py`, seen to fail without the fix. `test_a_file_that_is_left_open_once` is expected to fail.
