# After a take-over, a path through a missing folder found a recorded file
Kind: promise. State: fixed.

**Found by** a model, while fixing take-overs' paths.

**How it showed.** `missing/../a` existed for the game, where the kernel would say that it does not.

**Cause.** A path is made plain part by part, and `..` dropped the part before it without a look.

**Fix.** `..` goes back only out of a folder that the game can see. Otherwise the path goes on below the missing name, where every call fails. To leave such a path to the kernel was rejected: a folder that the game has removed is still there for the live room, so the call would reach that room's file.

**Cost.** A few system calls for each `..`. Through a recorded file that has no copy yet, a write fails with `ENOENT`, where the kernel says `ENOTDIR`.

**Test.** `test_no_path_leads_through_a_missing_folder` and `test_nor_through_a_file_or_a_removed_folder_but_through_any_other` in `tests/e2e/replay/test_take_over_files.py`, seen to fail without the fix.
