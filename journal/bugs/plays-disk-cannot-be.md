# A proof's plays had a disk that no room could have
Kind: verdict. State: fixed.

**Found by** a model tester of [the model of that disk](plays-meet-guards-that-are-not-there.md), which caused part of it.

**How it showed.** Half a fix was proved where a rename, or a new file, should have failed for what the play had removed. True fixes were said to crash: at a file that a rename of nothing had made, at files that another program makes or removes, and at bytes that the room wrote only later.

**Cause.** Only `mkdir` and removals asked the model. A rename of an unknown file was taken to have moved one. Others' changes were noticed only by two looks at one name. A file's last reading was given in any step, even before the room's last change to it.

**Fix.** Renames and new files ask the model too, and what a rename of an unknown file leaves is in doubt. A name is another program's if the room removed it without having made it, or removed its folder while it should have been there. So is a folder that it had found missing and then used a file in: without that, the first fix refused a true fix's new files there. A last reading counts only after the room's last change.

**Cost.** A play ends where it reads a file earlier than the room changed it, if the window did not read it before that change.

**Test.** In `tests/e2e/checks/test_read_back.py`: `test_a_change_fails_for_what_the_play_has_removed`, `test_a_folder_that_others_make_is_not_missing_for_good`, `test_a_file_is_not_given_what_the_room_wrote_only_later`, and the cases `never_there`, `others_make` and `others_empty`. All were seen to fail without the fix.
