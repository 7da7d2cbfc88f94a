# A server's fflush(NULL) lost lines of the game's log, and its marks diverged
Kind: re-run. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The log had 579 of 600 lines.

**Cause.** libc wrote the game's streams out from the server's thread, where their bytes were dropped.

**Fix.** They are taken off libc's list of all streams. The game's own `fflush(NULL)` and `exit` flush them directly.

**Cost.** Games must be rebuilt.

**Test.** `tests/e2e/replay/test_cxx_state.py::test_another_thread_of_the_server_may[flush]`, seen to fail without the fix.
