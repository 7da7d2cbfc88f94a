# A function's static that a job made first gave another world on other threads
Kind: re-run. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** Padding that a job copied from its stack differed in the re-run.

**Cause.** The compiler's inline test of the guard races with the job that makes the static, and the two paths leave different stacks.

**Fix.** The guard says "made" only when the loop ends, so every job of that loop takes the slow path, on any number of threads. To wipe the slow path's traces would miss what the compiler spills around it.

**Cost.** Games must be rebuilt. In that one loop, jobs that use the static run in turn.

**Test.** `tests/e2e/replay/test_cxx_state.py::test_a_static_that_a_job_makes_leaves_the_same_stacks_on_any_threads`. Its game was seen to diverge without the fix.
