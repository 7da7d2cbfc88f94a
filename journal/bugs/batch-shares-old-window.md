# Workers gave a batch other verdicts than the command did
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** After a widening, a batch got an earlier batch's pass. Workers lacked the caller's `TICKREC_ALLOW_IMPORTS`. A large build failed a batch. A split re-run gave the full hash of a middle step.

**Cause.** A batch described its play in parameters of its own, which named neither the steps nor the allowed imports.

**Fix.** A case is a `TrialRequest`, as the plays of `rerun` are, so its digest covers its steps. The request carries the allowed imports, and a worker's own are ignored. A case that no worker can play is played by the command, which says so. Only the last piece gives the full hash.

**Cost.** Each case takes a process on its worker. A worker's own variable no longer allows imports for the page.

**Test.** `tests/e2e/cluster/test_worker_troubles.py`, the tests of imports and of a narrower window, and `Pieces.HaveOnlyTheLastStepsFullHash`. The large build has no test.

**Also shown by** large-build-fails-batch, workers-ignore-allowed-imports.
