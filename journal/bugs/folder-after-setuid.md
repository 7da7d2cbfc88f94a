# A room that records to a folder can start no uplink again once its server is a user who may not write the file
Kind: re-run. State: open.

**Found by** reading, while fixing the same for the settings file.

**How it showed.** The server calls `setuid`, and its uplink dies. Each new one fails to open the recording, and F8 stays pending.

**Cause.** Each uplink opens the recording by its name, and the first made it as the earlier user.

**Fix.** Not tried yet. The room would have to hold the file open, and `os::Disk` take a descriptor. Until then, give the file to the new user before the change.

**Cost.** None.

**Test.** `tests/e2e/test_server_habits.py::test_the_next_uplink_goes_on_with_a_folder_that_the_new_user_may_not_write`, expected to fail.
