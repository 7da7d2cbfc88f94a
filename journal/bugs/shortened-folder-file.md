# A folder recording that was emptied answered "saved" for marks that were not there
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** While a room ran, its file was truncated, or overwritten by an earlier copy. Every later F8 was saved, and none re-ran. e554561 does the same.

**Cause.** The uplink noticed a file that was removed or longer than it had written, but not a shorter one. It wrote on at the old offset, and vouched for what was gone.

**Fix.** A shorter file is read again, as by a new uplink, so whatever a mark lacks is written again.

**Cost.** None.

**Test.** `test_a_press_is_not_saved_to_what_a_shortened_file_has_lost` in tests/e2e/record/test_folder_recordings.py, seen to fail without the fix.
