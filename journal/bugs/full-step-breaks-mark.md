# A step that filled its output broke the next checkpoint
Kind: re-runs. State: fixed.

**Found by** a model tester.

**How it showed.** After a step that sent 16 MiB, a mark diverged in its first step.

**Cause.** The next step read the count of bytes sent, which is outside the world, to decide whom to wake.

**Fix.** Sockets wake their writers as the step ends, so nothing reads the count in a later one.

**Cost.** None.

**Test.** `tests/e2e/servers/test_sockets.py::test_a_world_is_restored_after_a_step_that_filled_its_output`.
