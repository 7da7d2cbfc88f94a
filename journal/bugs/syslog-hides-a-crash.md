# A patch that called `syslog` as it crashed was inconclusive
Kind: other promises. State: fixed.

**Found by** a model, as what was left of crash-that-logs-called-inconclusive. 0.2.0 said `crashed`.

**How it showed.** A patch set off the game's `fatal()`, which logs and aborts, in a step that the room had finished. The verdict was `inconclusive`: "the patch calls socket".

**Cause.** A stop in the step of [a call that only the sandbox refuses](known-36-sandbox-crash-blamed-on-patch.md) is put down to that call. glibc's `syslog` makes a socket.

**Fix.** `syslog` tells its caller of no failure. So a refused local datagram socket, with the flags that it gives, counts only if the game imports `socket` itself.

**Not chosen.** Giving the game a real socket, which could send to any local service. Or a pretended one, whose `connect` would fail next.

**Cost.** None. A game that imports `socket` and also logs so is still `inconclusive`, as nothing shows whose socket it was.

**Test.** `tests/e2e/patch/test_hidden_calls.py::test_so_does_one_that_calls_syslog_as_it_crashes_in_another_step`.
