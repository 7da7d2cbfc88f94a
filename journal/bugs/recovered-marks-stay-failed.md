# Recovered marks stayed `failed`, or were never verified
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** The disks were lost and a backup was recovered while a worker stayed up.

**Cause.** The worker stored "it is lost" as a lasting verdict, and passed over marks whose proofs it remembered making.

**Fix.** No failure to locate a mark is stored, and such a stored proof is void. A remembered proof counts only while it runs or is the ledger's latest.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_backup.py::test_a_revoked_token_stays_so_and_a_worker_verifies_recovered_marks` shows the second half. The first has no test.

**Also shown by** recovered-marks-never-verified.
