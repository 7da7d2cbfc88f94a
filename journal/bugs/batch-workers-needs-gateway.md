# `batch --workers` failed while the gateways were down
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** Exit code 125, where the same batch without the flag passed.

**Cause.** The error of asking for the list of workers ended the command.

**Fix.** If no gateway answers, the marks are run here. So are they if a worker is of an earlier release, whose verdicts may be
wrong.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_worker.py::test_a_batch_does_without_workers_and_never_blames_the_build_for_an_error`, which had
expected the 125. It now expects that only once the recorders are down too. Seen to fail without the fix.
