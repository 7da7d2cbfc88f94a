# After a take-over, new files of one name in two folders became one file
Kind: loss. State: fixed.

**Found by** a model tester, as K10.

**How it showed.** A game had entered another folder than its start. After a take-over it made `a` in both, and the second replaced the first. So it went with a folder that a variable named, and a folder of that name in the start.

**Cause.** The new server's folder stood in for both, unless they had a name in common at the moment of the take-over.

**Fix.** It stands in for the start folder alone. Every other folder has its own place in `tickrec-elsewhere/`. The session's start folders say so. A take-over of a session that an SDK of 0.2.0 had taken over keeps the shared stand-in, since that room's files lie there. To claim each name for the folder that used it first was rejected: a listing and a second take-over would both need the claims.

**Cost.** What the game writes in an entered folder is below `tickrec-elsewhere/`, and no longer at the top.

**Test.** `test_take_over_files.py`: the cases `new_namesakes` and `variable` of `test_a_copy_is_the_same_file_by_every_name`, and `test_new_namesakes_stay_apart_in_a_second_take_over`.
