# A game's fsync did nothing
Kind: loss. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** It returned 0, and the kernel was never asked. So write, sync and rename could leave an empty save after a power cut.

**Cause.** The runtime skipped it, to spare the step.

**Fix.** A live room syncs. It fails if that does, or if an earlier write to the file did, and only a failure is logged. `O_SYNC` and `O_DSYNC` were dropped too, and are now passed on. We cut no power.

**Cost.** Games must be rebuilt. The step waits for the disk, as it would without tickrec.

**Test.** `tests/e2e/replay/test_file_calls.py::test_fsync_reaches_the_kernel_before_the_rename` and `test_fsync_tells_of_a_write_that_failed`, seen to fail without the fix.
