# One read error set a sound unsent session aside for good, and `--send-unsent` then exited 0
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A single `EIO` in the background sender renamed the file to `.damaged`.

**Cause.** The disk's layer reports a read error as damage, and the sender took that for a wrong checksum. Nothing looked at damaged files afterwards.

**Fix.** A read error leaves the file for the next try. `--send-unsent` names each damaged file, and exits 3.

**Cost.** None.

**Test.** `Unsent.AFileThatCouldNotBeReadIsTriedAgain`, and `tests/e2e/record/test_unsent.py::test_it_fails_while_a_damaged_session_is_left`, which was seen to fail without the fix.
