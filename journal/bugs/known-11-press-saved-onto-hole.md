# A press was saved onto a hole in a folder recording
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Part of a live room's file was overwritten with zeros. A later press was answered as saved, and did not re-run.

**Cause.** The uplink took an object to be in the file if it had once written it. It looked only at the ends of its last four writes.

**Fix.** Each object of a hold is read back and hashed before the hold is written. A damaged one is missing, as on a recorder, so it is sent again if the uplink still has it, and the mark is shortened or refused if not. The file's start is compared at each write.

**Cost.** Each hold reads and hashes its objects, the base among them, so a press in a large world takes longer with `--folder`. That was not measured.

**Test.** `test_folder_recordings.py::test_a_hole_in_the_file_is_mended_before_a_press_is_saved`.
