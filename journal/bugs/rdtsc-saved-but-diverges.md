# One more rdtsc than the room ran shifts the readings that the world keeps
Kind: re-run. State: open.

**Found by** a model tester, on the change that records instructions.

**How it showed.** The world keeps `rdtsc` results. A profiler, in no scope, takes its epoch once in each process: F8 says "saved", and the mark diverges. Or a patch adds a profiler's zone, and is said to differ. A result that the world takes from a scope diverges too, as anything from a scope does. Before, such games could never re-run, and were often told so.

**Cause.** A step's readings are given again in their order.

**Fix.** Not tried yet. To keep them by the instruction's place would cure the first. The second needs a doubt in the verdict when the patch takes another number of readings.

**Cost.** None.

**Test.** `tests/e2e/test_instructions.py::test_a_profiler_may_take_its_epoch_once_in_each_process` and `test_a_patch_may_add_a_profilers_zone`, expected to fail.
