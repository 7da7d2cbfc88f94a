# A worker that was a container's first process kept zombies
Kind: leak. State: fixed.

**Found by** a model tester.

**Cause.** A play that is killed leaves its player to process 1, and a worker reaped only what it had started.

**Fix.** As process 1, a worker or a recorder looks each second for children that no `Process` owns, and reaps them. `waitpid(-1)` would steal the exit codes of plays. `tickrec record` has [its supervisor](crash-in-a-container-leaves-no-mark.md) do it.

**Test.** `tests/e2e/cluster/test_container_limits.py::test_a_worker_that_is_a_first_process_reaps_orphans`.
