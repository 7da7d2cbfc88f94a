# One bad sector keeps a recorder down
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** One file's reads failed with EIO at start. The recorder tried again every second, and never came up.

**Cause.** `Segment::load` let the error out.

**Fix.** If the disk otherwise works, the file is read block by block, and unreadable blocks count as damaged. A file that cannot
be opened for such an error is left out, and an unreadable identity is replaced. Other errors, such as a lack of rights, still
stop the start, since they say nothing of the data.

**Cost.** None.

**Test.** `DiskFaults.ABadSectorInAnyFileCostsARestartOnlyWhatLiesThere` in `src/recorder/disk_faults_test.cpp`.
