# An engine that owns its memory never re-ran if it kept a file open
Kind: re-run. State: partly fixed.

**Found by** a model tester, on real processes.

**How it showed.** The restored engine opened the file again, which the room had not done in that step.

**Cause.** Such an engine's open files are not in its world.

**Fix.** The room logs which files it holds as each step starts. A re-run gives one back when the engine opens it, and counts that as no change. An engine that then reads a header again, which the room read long before, still diverges: those bytes are in no step of the mark. To keep them would mean logging every header in every step, and was not tried.

**Cost.** A reading in each step for each open file of such an engine. Marks that were saved before are not cured.

**Test.** `tests/e2e/test_file_calls.py::test_an_engine_that_owns_its_memory_may_keep_files_open`, seen to fail without the fix. Its `header` case is expected to fail.
