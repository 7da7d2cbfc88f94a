# A backup did not fit into a new cluster of the same size
Kind: lost data. State: fixed.

**Found by** a model tester.

**How it showed.** Six recorders were 70% full. Recovered, they were 99% full, and 26 of 220 marks were missing (recover-overfills-same-cluster).

**Cause.** Each mark was placed alone, so a session's marks were spread over many machines, and each stored their shared objects again.

**Fix.** `recover` puts one mark of each session first, and offers the others to its holders.

**Cost.** It reads each mark's file once more.

**Test.** `tests/e2e/cluster/test_backup.py::test_the_marks_of_a_session_come_back_on_the_same_machines`.
