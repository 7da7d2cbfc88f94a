# A heavy step goes unhashed if the room has no idle time after it
Kind: promise. State: open.

**Found by** the project's own stress tests.

**How it showed.** With 32 MB rewritten in each step and no time between steps, 48 of 50 had no hash. Such steps re-run and are named, but cannot be checked against the live room.

**Cause.** Hashing 32 MB takes longer than 2 ms, and so does copying it. The next step overwrites it.

**Fix.** None is possible that keeps both promises: those bytes must be read before the next step changes them. A server chooses hashes by calling `await_hash`, or by `unpaced`.

**Cost.** None.

**Test.** `tests/e2e/test_tick_and_hashes.py::test_heavy_steps_with_no_time_between_them_are_all_hashed`, expected to fail.
