# `--send-unsent` waited 15 minutes after a room with a revoked token had ended
Kind: hang. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** It gave no answer in 60 s, with the old token or a new one.

**Cause.** The room's own uplink went on trying, and kept the file locked. Only a sender took a denial for a refusal.

**Fix.** Any uplink does, once its session is on the disk.

**Cost.** None.

**Test.** `tests/e2e/record/test_unsent.py::test_it_fails_at_once_for_plain_history_whose_token_is_refused`, which used to stop that uplink itself. Seen to fail without the fix.
