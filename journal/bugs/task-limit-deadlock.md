# A short lack of tasks deadlocks a recorder or an uplink
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** Each started while its user was a few tasks short of its limit, and hung for good with an empty log.

**Cause.** When `asio::thread_pool` cannot start a thread, its constructor joins the others without stopping them.

**Fix.** `os/thread_pool.hpp` starts the threads itself, goes on with those that it gets, and asks for the rest with each piece of
work. With none, the work runs on the caller's thread. A re-run's restorer had the same pool.

**Cost.** None.

**Test.** `tests/e2e/install/test_server_start.py::test_a_recorder_that_is_refused_threads_runs_with_fewer`, seen to fail without the fix.
