# An update of glibc ended timed waits at once, and stopped marks from re-running
Kind: wrong answer, and dead marks. State: fixed for new builds, **open** for builds of 0.3.0 and earlier.

**Found by** `./run test`, on a machine whose glibc went from Debian's 2.36-9+deb12u14 to u15 after tickrec had been built.

**How it showed.** A recorded server's `pthread_cond_timedwait` on `CLOCK_MONOTONIC` returned at once.

**Cause.** libc set each condition up, and the runtime read its clock from the private `__wrefs`. u15 drops a field before that one, so it moved from byte 36 to byte 28.

There was a second fault behind it. `pthread_cond_init` and `pthread_cond_destroy` write that word into the world, so the hash depended on the libc.
We unpacked u15 into a folder, and mounted it over libc in a namespace. The program is `thread_calls.cpp`, played from step 0:

| Built with | Output under u15 | Recorded under u14, re-run under u15 | The other way |
|---|---|---|---|
| 0.3.0, `conditions` | Wrong | Diverged | Diverged |
| 0.3.0, four other cases | Right | Identical | Identical |
| This fix, all five | Right | Identical | Identical |

The new `tickrec` re-ran all five recordings of 0.3.0 under u14.

**Fix.** A server's runtime sets up and destroys mutexes, read-write locks, spin locks, conditions, barriers and semaphores itself, in layouts of its own. It reads attributes through their public getters.
The layouts keep the places that 0.3.0's worlds have under u14.

A library's locks must stay libc's, since real threads may share them. There a destroyed condition gets fixed bytes, and the loader checks where libc keeps a lock's owner before it trusts that.

**What is still open.** A build of 0.3.0 calls libc's own functions. If a played step destroys a condition, as `~condition_variable` does, or sets one up with a clock, its mark re-runs only with a libc of the same layout.
The loader could stand in for those two imports, but no recording says which layout its room had. Guessing from the build's headers would break the marks of rooms that were built under u14 and run under u15, which re-run today.
What is left to try is to play such a mark with the other layout once it has diverged. The hashes would show which is right.

**Cost.** None measured. A mutex that was set to `PTHREAD_MUTEX_NORMAL` by name no longer has glibc's flag against lock elision.

**Test.** `tests/e2e/servers/test_other_libc.py`, which preloads a libc that fills such objects with other bytes. Both tests fail on 0.3.0.
