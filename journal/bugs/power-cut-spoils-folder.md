# A power cut made a whole folder recording unreadable, saved marks too
Kind: loss. State: fixed.

**Found by** a model tester, who shut an ext4 file system down under a room.

**How it showed.** After the reboot the file ended in zeroes, and `rerun` and `export` said that the archive was damaged. The marks' bytes were intact.

**Cause.** The reader threw at any entry that failed its checksum, in a recording too, though only what precedes a mark's answer is synced. The writer made the usual case worse: it cut the file before every append, so ext4 recorded the size ahead of the data.

**Fix.** A reader passes over damage in a recording and goes on at the next head that is valid for its offset. Stopping at the first bad entry was the obvious fix, but one rotten byte would then hide every later mark, and `rerun FILE` would open an earlier one. Pieces whose objects were lost are left out, so they are a gap. The writer cuts the file only if it has stray bytes. Exports are still whole or refused. A hole that lies wholly inside one object is still found only when that object is used, as an error. The recorder's files and the unsent files were read for the same mistake: the first already stop at their synced end, and the second are synced before the copy that they replace is removed.

**Cost.** None while a file is whole. Damaged bytes are searched once as the file opens.

**Test.** `tests/e2e/record/test_folder_recordings.py::test_a_saved_mark_outlives_what_a_power_cut_leaves_after_it`, seen to fail without the fix, and `ArchiveTest.AHoleInARecordingCostsOnlyWhatItTouches`.
