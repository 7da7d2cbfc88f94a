# One session of another user in a shared `unsent` folder kept all others from being sent
Kind: hang. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** Rooms of two users named one folder, and both crashed in an outage. The second user's crash mark was kept in a spare folder, no later room sent it, and `--send-unsent` exited 2 with "Permission denied".

**Cause.** A file was taken for one's own by its token's name alone, and the error from opening it ended the whole round. The senders' lock had one name for both users too.

**Fix.** Files that the user may not open are left out of every listing, and `--send-unsent` names them once it has sent its own. The lock's name has the user.

**Cost.** The folder's limit counts each user's files apart.

**Test.** `tests/e2e/record/test_unsent.py::test_it_sends_its_own_from_a_folder_that_has_another_users_too`, seen to fail without the fix.
