# A backup exited 0 without a mark that only silent recorders knew
Kind: lost data. State: fixed.

**Found by** a model tester.

**How it showed.** F8 was pressed while the gateway was down. The mark's three holders stopped, and the gateway started. `backup` said `confirmed` (backup-misses-unenrolled-mark).

**Cause.** It only warned of silent recorders, however many they were.

**Fix.** It exits 3 if the silent ones could have every copy of a mark. Those that were given up or replaced do not count, and nor does one whole zone of several.

**Cost.** A large fleet with three machines down gets exit 3 until they are back or given up. All that is known is still copied.

**Test.** `tests/e2e/cluster/test_backup.py::test_a_backup_owns_up_to_a_mark_that_only_silent_recorders_know`.
