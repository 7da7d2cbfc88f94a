# `exit` did not destroy its thread's `thread_local` objects
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A `thread_local std::ofstream` left an empty file.

**Cause.** The server's `exit` ran only the exit handlers.

**Fix.** It first destroys the caller's thread-locals, as libc does.

**Cost.** None known.

**Test.** `tests/e2e/servers/test_saves.py::test_exit_destroys_thread_locals_before_globals`, seen to fail at f9183b62.
