# A server that waits for ever was "Fixed"
Kind: wrong answers. State: fixed.

**Found by** a model tester: frozen-server-proved.

**How it showed.** A crash had become a loop that sleeps, so the main loop never ran again, and no play could fail.

**Cause.** Nothing asked that the patch still takes inputs.

**Fix.** If the patch has not called `tickrec_take_input` since the original's failure, it plays on through 90 times `--step-timeout` of empty steps, which is a quarter of an hour. With one, a tester's true fix that paused for 15 s between matches was doubted (fix-that-ends-match-doubted). With ten, so was a pause of over 100 s. It is `inconclusive` if it never calls that, though the original does in empty steps.
So it is if it crashes first: `sleep(50)` before the old crash used to pass `batch --quick`.

**What stays.** A server that asks for inputs only when a packet comes is not judged so. A longer pause is doubted until that option is raised, since some bound must end the play.

**Cost.** A fix of a server's crash plays its window twice. One that waits for ever plays 27,000 empty steps.

**Test.** `tests/e2e/servers/test_patched_servers.py`.
