# A server's endless loop passed for the fix of a crash
Kind: wrong answers. State: fixed.

**Found by** a model tester: known-48-hung-server-passes.

**How it showed.** `batch --quick` passed a patch that turns a crash into an endless loop, and `prove` did not end.

**Cause.** A thread that never waits is interrupted, and its step ends. Each later step then spent all the slices that a step may have.

**Fix.** The game's process names the threads that a step left interrupted. If the patch has one more than the failed original, it plays on with no inputs, and is `inconclusive` if that thread works for `--step-timeout`. In a proof's other plays such a thread is a hang. It is not called `crashed`, since background work may rightly take longer.

**What stays.** A live server with such a loop makes no hang mark. A loop in a thread that the original had at work too is not told from that work.

**Cost.** A fix that starts over 10 s of background work in the failing step needs `--step-timeout`.

**Test.** `tests/e2e/servers/test_patched_servers.py`.
