# An unsent session of e554561 was called damaged after the upgrade, and its marks were never saved
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A room crashed in an outage, and its machine was upgraded. The next room renamed the file to `.damaged`, and `--send-unsent` exited 0.

**Cause.** The fix for [a build that is replaced](build-replaced-while-opening.md) added a field to `SessionStart`, which unsent files store field by field. The format had no fixture.

**Fix.** That field is in the shared memory now, where nothing stores it. The compiler counts the stored fields, and a file that e554561 wrote is a fixture.

**Cost.** None.

**Test.** `tests/e2e/record/test_unsent.py::test_a_session_that_e554561_left_is_sent`, seen to fail without the fix.
