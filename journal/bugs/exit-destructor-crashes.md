# Destructor functions ran outside the world
Kind: lost data. State: fixed.

**Found by** a model tester.

**How it showed.** A destructor function that joins a thread crashed `record`, and the last save was lost. `quick_exit` ran no handler (quick-exit), and `exit` in a signal's handler left the main thread's thread-locals alone (exit-in-handler).

**Cause.** They ran only as the library was unloaded. A signal's handler has a thread of its own.

**Fix.** `tickrec-link` lists them for the program, each library and the archives. `exit` runs them in the loader's order. It also destroys the thread-locals of the thread that took the signal, and `quick_exit` has its own list.

**Cost.** None.

**Test.** `tests/e2e/servers/test_linking.py::test_exit_runs_destructor_functions_in_the_loaders_order`, and `test_saves.py`.
