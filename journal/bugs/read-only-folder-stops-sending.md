# A session in a folder that had turned read-only kept all others from being sent
Kind: hang. State: fixed.

**Found by** a model tester of the fixes for [another user's file](other-users-file-stops-sending.md) and [a closed folder](closed-folder-stops-sending.md), which had the same cause.

**How it showed.** The home was remounted read-only. No room sent its session, nor a later one from a spare folder, and `--send-unsent` exited 2.

**Cause.** An error with one file ended the whole round. Files were opened for writing, and the sender's lock was made beside them.

**Fix.** Each file has a turn of its own, whatever goes wrong in it. One that cannot be written is opened to be read, and the lock then goes to the folder in memory.

**Cost.** A file that cannot be removed is sent again by each new room, and `--send-unsent` exits 2 for it.

**Test.** `tests/e2e/record/test_unsent.py::test_the_next_room_sends_every_session_of_a_folder_that_has_turned_read_only`, seen to fail without the fix.
