# `--serve` reset a watcher that was behind
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A TCP client that stalled for 4 s got 128 kB of 12 MB, and never the marked moment.

**Cause.** The host ended with the replay's last step, though it still had bytes to send.

**Fix.** It waits for them as it does when a live server exits, until it is asked to stop.

**Cost.** It may wait 60 s for a watcher that takes nothing.

**Test.** `tests/e2e/servers/test_sockets.py::test_a_watcher_that_is_behind_gets_all_that_was_served`, seen to fail without the fix.
