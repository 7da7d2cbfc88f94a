# `batch` aborted when its output failed
Kind: hang. State: fixed.

**Found by** a model tester, with a full disk and with `| head`.

**How it showed.** Exit code 134, and no JUnit file.

**Cause.** An exception left a lane's thread.

**Fix.** Lanes hand their exceptions to the main thread. If a JUnit file is wanted, the cases are finished and it is written. The
exit code is 125.

**Cost.** None.

**Test.** `tests/e2e/checks/test_batch.py::test_junit_is_written_though_the_output_fails`, seen to fail without the fix.
