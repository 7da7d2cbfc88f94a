# An engine that owns its memory never re-ran if it kept a file open
Kind: re-run. State: partly fixed.

**Found by** a model tester, on real processes.

**How it showed.** The restored engine opened the file again, which the room had not done in that step.

**Cause.** Such an engine's open files are not in its world.

**Fix.** The room logs which files it holds as each step starts. A re-run gives one back when the engine opens it, and counts that as no change. An engine that then read a header again still diverged, as those bytes were in no step of the mark. So each step now also logs, as the file has them by then, the runs that the engine read in the step that opened it, up to 32 KiB a file. Beyond that it still diverges. A restore may be of any step, so all of them would have to be read and logged in every step, and megabytes take over 2 ms. Nor can a room refuse: it cannot know whether a restored engine would read them again, and one that does not re-runs today.

**Cost.** In each step, for each open file of such an engine, a reading and up to 32 KiB that are read and logged again. Marks that were saved before are not cured.

**Test.** `tests/e2e/replay/test_file_calls.py::test_an_engine_that_owns_its_memory_may_keep_files_open`, seen to fail without the fix. Its `header` case was expected to fail before, and its `whole` case is now.
