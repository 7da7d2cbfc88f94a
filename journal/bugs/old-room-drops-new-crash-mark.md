# During an upgrade, an old room's sender deleted a new room's refused crash mark
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A new room crashed on a full share, and its sender was stopped. A room of e554561 on the same machine started its own, which was refused and removed the file. Once a field had been [added to those files](old-unsent-files-called-damaged.md), it called any of them damaged.

**Cause.** New files had the version that e554561 reads, and its senders take a refusal for the end.

**Fix.** New files have version 2, which it leaves alone. Version 1 is still read.

**Cost.** A new version of the format.

**Test.** `tests/e2e/record/test_unsent.py::test_a_new_session_has_a_version_that_e554561_leaves_alone`, seen to fail without the fix.
