# `batch` ran out of descriptors
Kind: hang. State: fixed.

**Found by** a model tester, with `--jobs 256`.

**How it showed.** Half of 300 cases ended with "Too many open files".

**Cause.** Only a command that uses the network raised the soft limit.

**Fix.** A batch raises it too.

**Cost.** None.

**Test.** `tests/e2e/checks/test_batch.py::test_a_soft_limit_on_files_is_raised`, seen to fail without the fix.
