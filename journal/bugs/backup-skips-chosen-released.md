# `backup --state released` copied nothing, and exited 0
Kind: wrong answer. State: fixed.

**Found by** a model tester (backup-skips-chosen-released).

**How it showed.** An operator wanted to archive the bin. No mark was copied or named.

**Cause.** A released mark cannot be read, and was passed over as if it had been released during the run.

**Fix.** One that the filter chooses, that is in the bin and not in the backup, is named, with the remedy. The command exits 3.

**Test.** `test_a_released_mark_that_a_filter_chooses_is_named` in `tests/e2e/cluster/test_backup.py`.
