# A room that records to a folder could start no uplink again once its server was a user who may not write the file
Kind: re-run. State: fixed.

**Found by** reading, while fixing the same for the settings file.

**How it showed.** The server calls `setuid`, and its uplink dies. Each new one fails to open the recording, and F8 stays pending.

**Cause.** Each uplink opens the recording by its name, and the first made it as the earlier user.

**Fix.** The room opens the file once its first uplink has made it, and passes that descriptor to each later one. The file's name is synced as it is made, since a later uplink may not enter the folder.

**Cost.** One more descriptor in the server, and a sync of the folder as the room opens in place of one at each press.

**Test.** `tests/e2e/record/test_server_habits.py::test_the_next_uplink_goes_on_with_a_folder_that_the_new_user_may_not_write`, seen to fail without the fix.
