# A server that calls `tickrec_parallel_for` does not link
Kind: refusals. State: fixed.

**Found by** a model reviewer, who tried job systems on servers.

**Cause.** The library that a server's plain program is linked with lacks the call.

**Fix.** That library has the call, on plain threads. Recorded, it is run by [a team](../parallel-loops.md), whose jobs can share locks and descriptors with the server's threads.

**Test.** `tests/e2e/servers/test_parallel_loops.py`.
