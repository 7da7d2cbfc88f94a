# The live server died when another thread called an exported function
Kind: hang. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The room crashed with SIGILL after a heavy step.

**Cause.** A room swaps the game's code between its marked and its plain form, and reckoned only with job threads.

**Fix.** A build that exports a function, or a variable that is linked with a pointer in it, runs without write marks. The loader decides, so old builds are safe too. A function whose address the game hands out as it runs is not seen.

**Cost.** Such a game is tracked by page faults, which is slower.

**Test.** `tests/e2e/replay/test_cxx_state.py::test_another_thread_of_the_server_may[call]`, seen to fail without the fix.
