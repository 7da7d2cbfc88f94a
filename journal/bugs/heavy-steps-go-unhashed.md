# A heavy step goes unhashed if the room has no idle time after it
Kind: promise. State: open.

**Found by** the project's own stress tests.

**How it showed.** With 32 MB rewritten in each step and no time between steps, 48 of 50 had no hash. Such steps re-run and are named, but cannot be checked against the live room.

**Cause.** The next step overwrites those bytes, so they must be hashed or copied before it starts. On one core of a 32-core virtual machine, 32 MiB took 1.8 ms to hash and 2.2 ms to copy at best, and 40 MiB 2.4 and 3.0 ms (the best of 41, with the bytes just read). A world may have 4 GiB.

**Fix.** None is possible that keeps both promises: the time grows with what a step writes, and 2 ms does not. Copying on write only moves the copy into the next step, and other cores help only by a fixed factor, where there are any. A server chooses hashes by calling `await_hash`, or by `unpaced`. Those 50 steps then all had a hash, and took 0.39 s in place of 0.16 s.

**Cost.** None.

**Test.** `tests/e2e/record/test_tick_and_hashes.py::test_heavy_steps_with_no_time_between_them_are_all_hashed`, expected to fail.
