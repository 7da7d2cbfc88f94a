# A former unsent folder that could no longer be read kept all of a user's sessions from being sent
Kind: hang. State: fixed.

**Found by** a model tester of the operator's tools. e554561 did not have it.

**How it showed.** No room sent a crash mark from a good folder, and `--send-unsent` exited 2, since an old job's home had been closed.

**Cause.** Every folder that was ever used is noted, so that senders find sessions under any home. An error in listing one ended the whole round.

**Fix.** A noted folder that cannot be listed is left out. `--send-unsent` sends the rest, and exits 3 with the folder and the note to remove, since it cannot know that nothing is left there. The first version did not say so of other users' folders, and root's command then exited 0, as a model tester showed.

**Cost.** Each noted folder is listed twice.

**Test.** `tests/e2e/record/test_unsent.py::test_a_former_folder_that_cannot_be_read_keeps_no_session_from_being_sent` and `test_root_fails_while_it_cannot_read_a_folder_that_another_user_has_had`, each seen to fail without the fix.
