# F8 said "saved" though the room's folder recording had been deleted
Kind: loss. State: fixed.

**Found by** a model reader of the code.

**How it showed.** The file was removed while its room ran. Later presses were answered as saved, and were nowhere.

**Cause.** The uplink went on writing through its descriptor.

**Fix.** A file with no name left is made again. The press then finds its objects missing, and the uplink sends those that it still has, as to a recorder with a new disk.

**Cost.** One `fstat` for each write.

**Test.** `tests/e2e/record/test_folder_recordings.py::test_a_press_is_not_saved_to_a_file_that_was_removed`, seen to fail without the fix.
