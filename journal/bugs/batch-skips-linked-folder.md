# `batch` passed over a linked folder, and passed
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "1 passed, 0 failed", though a case in a linked subfolder fails.

**Cause.** The walk did not follow links to folders.

**Fix.** It follows them, reads each folder once so that a ring ends, and names a link that leads nowhere.

**Cost.** None.

**Test.** `tests/e2e/checks/test_batch.py::test_a_linked_folder_is_tested_once`, seen to fail without the fix.
