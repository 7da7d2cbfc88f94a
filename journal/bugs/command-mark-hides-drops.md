# A mark made by command said that nothing was dropped
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** Its timeline and export had no drops, where F8's mark of the same step had one.

**Cause.** Its hold of what clients sent left out the room's reports.

**Fix.** It keeps them. A drop that the room has not yet reported when the command runs is still not in the mark.

**Cost.** One more small hold for such a mark.

**Test.** `tests/e2e/cluster/test_client_evidence.py::test_a_mark_by_command_keeps_the_reports_that_name_drops`, seen to fail without the fix.
