# A restored outside job lost flush-to-zero
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** A job that was under way at the checkpoint gave another number in the re-run.

**Cause.** Its thread inherited the modes of whoever started it, which in a restored process is not its owner.

**Fix.** The job's record in the world has its owner's two control words, and its thread sets them.

**Cost.** None.

**Test.** `test_outside_jobs.py::test_its_result_has_nothing_of_the_process`.
