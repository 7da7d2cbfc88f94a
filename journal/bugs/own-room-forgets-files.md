# A patch that played from step 0 read back the original's file
Kind: wrong answers. State: fixed.

**Found by** a model tester.

**How it showed.** The patch had written other bytes before the window.

**Cause.** Its world was carried to the window as a snapshot, which has no files.

**Fix.** A patch that has left other files or settings plays on in one process.

**Cost.** Such a verdict takes longer.

**Test.** `test_methods.py::test_a_patch_does_not_read_back_the_file_that_the_original_wrote`, seen to fail at f9183b62.
