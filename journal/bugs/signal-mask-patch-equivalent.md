# A patch that left a signal blocked was equivalent
Kind: wrong answers. State: fixed.

**Found by** a model tester, as signal-mask-patch-equivalent.

**How it showed.** A patch dropped a server's `sigprocmask(SIG_UNBLOCK)`, so that SIGTERM no longer stopped it. The verdict was "Equivalent".

**Cause.** Only the part of a thread that has a fixed layout was compared.

**Fix.** Its mask, its pending signals, its state of cancellation, its priority and whether it is detached are compared too, by each build's debug information.

**Cost.** None. Which lock a thread waits for is still compared only through its stack.

**Test.** `tests/e2e/servers/test_patched_servers.py::test_a_threads_settings_are_state`.
