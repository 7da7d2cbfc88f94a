# A server that waits for ever was "Fixed"
Kind: wrong answers. State: fixed.

**Found by** a model tester: frozen-server-proved.

**How it showed.** A crash had become a loop that sleeps, so the main loop never ran again, and no play could fail.

**Cause.** Nothing asked that the patch still takes inputs.

**Fix.** If the patch has not called `tickrec_take_input` since the original's failure, it plays on through ten times `--step-timeout` of empty steps. With one, a tester's true fix that paused for 15 s between matches was doubted (fix-that-ends-match-doubted). A longer pause still is, until that option is raised. It is `inconclusive` if it never calls that, though the original does in empty steps.

**What stays.** A server that asks for inputs only when a packet comes is not judged so.

**Cost.** A fix of a server's crash plays its window twice.

**Test.** `tests/e2e/servers/test_patched_servers.py`.
