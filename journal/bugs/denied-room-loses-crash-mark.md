# A room with an expired or revoked token lost its crash mark for good
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The recording was kept, and sent after the token was renewed, but without its crash mark.

**Cause.** As in [crash-mark-refused](crash-mark-refused.md): `denied` was final.

**Fix.** The same.

**Cost.** None.

**Test.** `tests/e2e/record/test_unsent.py::test_a_crash_of_a_room_whose_token_is_refused_is_saved_with_the_next`, seen to fail without the fix.
