# No uplink could start on a folder recording whose first entry was cut
Kind: re-run. State: fixed.

**Found by** a model tester, on a disk with one free block.

**How it showed.** Every new uplink exited with "the archive is cut short", and F8 was never answered.

**Cause.** `Folder::resume` let the error out.

**Fix.** A recording that has no readable session has nothing else either, so the uplink starts the file again and sends what it still has.

**Cost.** None.

**Test.** `tests/e2e/record/test_folder_recordings.py::test_an_uplink_goes_on_from_a_file_whose_first_entry_was_cut`, seen to fail without the fix.
