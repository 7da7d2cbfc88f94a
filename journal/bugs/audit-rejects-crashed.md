# Two of the audit's checks rejected a right verdict
Kind: promise. State: fixed.

**Found by** the project's own review of the audit.

**How it showed.** A planted patch on the mark of a crash is `crashed`, and the audit would have failed whenever it drew such a
mark.

**Cause.** Both checks expected `identical` or `differs`.

**Fix.** They expect `crashed` if the room was told to die there, with the planted step as the first difference. The verdict itself
stays: exit code 0 for a patch that leaves the crash in would read as a pass.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_audit.py::test_each_check_notices_a_forged_record`, with an honest record of it and two forged ones.
