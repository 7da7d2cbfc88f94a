# `recover` "restored" marks that were there
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** One holder was restarting.

**Cause.** A window with under three holders was taken for one that was never saved.

**Fix.** A gateway says which windows are saved. Such a window counts if one recorder has it whole.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_backup.py::test_a_mark_that_is_short_of_a_copy_is_not_restored_again`.
