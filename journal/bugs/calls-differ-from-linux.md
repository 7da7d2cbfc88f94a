# Some of a server's calls did not answer as Linux does
Kind: wrong answers. State: fixed.

**Found by** `tests/generated/servers/compare.py calls`, in 22 of its first 24 seeds. Those counted a missing `SIGPIPE` too, which the manual names, and which the servers now ignore.

**How it showed.** `recv` of no bytes said that an open connection had ended. `F_GETFL` called each end of a pipe `O_RDWR`. `sigpending` made the room unrecordable, real-time signals did not queue, and an ignored signal stayed pending for a thread.

**Cause.** Each was left out of the emulation.

**Fix.** Each is implemented where its state is kept.

**Cost.** None. Linux also gives an edge-triggered writer an edge at each read, which is not promised and not emulated. The generator does not ask for that.

**Test.** `tests/e2e/servers/test_generated_servers.py`.
