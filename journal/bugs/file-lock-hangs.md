# Locks on files and streams took all threads for one
Kind: hangs. State: fixed.

**Found by** a model tester.

**How it showed.** A wait for `flock` hung the room. `flockfile` kept no thread out (flockfile-mixes-records). 300 short threads crashed a server (short-threads-crash).

**Cause.** The kernel and libc see one thread. A new thread never ran before its maker waited.

**Fix.** A wait for a file's lock tries every 2 ms, and parks between. `flockfile` is a lock of the world, and its owner is not interrupted. At the limit of threads, `pthread_create` lets the others run for up to 1 ms.

**Cost.** Each try is a reading. A thread that prints without `flockfile` still gets in while the owner waits.

**Test.** `tests/e2e/servers/test_thread_hooks.py`.
