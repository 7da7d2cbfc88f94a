# There was no mark for `exit` in a job
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** The game called `exit` in `parallel_for`, and got a mark only if the tick thread had run that job.

**Cause.** Only the tick thread counted as the step.

**Fix.** Job threads count too. A signal handler that has interrupted either does not.

**Cost.** None.

**Test.** `tests/e2e/record/test_server_habits.py::test_a_step_that_fails_is_marked`, seen to fail without the fix.
