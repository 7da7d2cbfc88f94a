# A mark did not re-run after calls that a room trusted
Kind: re-run. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** F8 said "saved", and the mark diverged, for a game that keeps a stream from `fopencookie`, uses `__pool_alloc`, or keeps what `__fpending` or `__sysconf` gives.

**Cause.** The runtime's own imports were trusted though nothing stood in front of them. libstdc++'s free lists lay outside the world.

**Fix.** `__fpending` and `__sysconf` are wrapped, and the pool and bitmap allocators are in the world. A stream from `fopencookie` is libc's, so one that outlives its step is an obstacle. Each name that is trusted for being wrapped was compared with glibc's exports. The other unwrapped ones are `fnmatch`, `rewind`, `__fpurge` and glibc's private aliases, such as `__read`.

**Cost.** Games must be rebuilt. A game that keeps such a stream outside any scope gets `cannot_rerun`, unless `TICKREC_ALLOW_IMPORTS` names `fopencookie`.

**Test.** `tests/e2e/replay/test_library_state.py`, seen to fail without the fix, except for its `bitmap` case.
