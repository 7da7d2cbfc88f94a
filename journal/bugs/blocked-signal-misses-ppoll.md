# Signal masks were ignored
Kind: hangs. State: fixed.

**Found by** a model tester.

**How it showed.** A server that lets SIGTERM in only in `ppoll`, or takes it with `sigwait` while it has a handler, did not stop.

**Cause.** A handler ran at once, whatever the masks. The main thread's mask stood for all, and `ppoll`, `pselect` and `epoll_pwait` dropped theirs.

**Fix.** Each thread has a mask and pending signals, and inherits the mask. One rule picks the thread that takes a signal. `pthread_kill` ends the wait of the thread that it names, and an interval timer keeps its beat. `siglongjmp` puts the mask back: a second tester found that the first fix left it.

**Cost.** A handler that runs in the server's own thread does not get its `sa_mask`.

**Test.** `tests/e2e/servers/test_signals.py`.
