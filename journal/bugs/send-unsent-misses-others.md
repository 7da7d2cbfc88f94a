# `--send-unsent` exited 0 while another user or token name had a crash mark on the machine
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** In four ways: for a user who is not root, for root with another token name, for another folder and token name, and just after another user's room had crashed.

**Cause.** The index, and the signs of running uplinks, were followed for the command's own token name alone. An index that could not be read was passed over.

**Fix.** Both are followed for the whole cluster. A user who has sessions keeps an empty file beside its private folder, which anyone can see. Failing whenever a folder cannot be read was rejected: it would fail for good on any machine where root once ran a room. A user who is not root still cannot see another's room that ended in the last two seconds, before its copy is made.

**Cost.** None.

**Test.** `tests/e2e/record/test_unsent.py::test_it_names_a_session_of_another_token_name_and_fails`, `test_it_fails_while_a_user_whose_folders_it_cannot_read_has_a_session` and `test_it_waits_for_an_uplink_that_has_yet_to_see_its_room_end`, seen to fail without the fix.
