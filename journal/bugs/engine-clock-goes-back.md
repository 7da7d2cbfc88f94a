# An engine's steady clock can go back in a room that is opened from a `world_file`
Kind: promise. State: fixed.

**Found by** a model tester who read [the fix](own-memory-lazy-static.md) that caused it.

**How it showed.** The first room had run 2 s late. The next started its age from its step number, and the engine saw an earlier time. `--take-over` passes the age on, and is not affected.

**Cause.** An `OWN_MEMORY` engine's look at that clock leaves no trace in its world.

**Fix.** Tried and undone: once the engine had looked, each step started with a look. A restored engine that looks where the room never had then diverged, which is worse. To do it for every engine would make all their hashes depend on the time.

A step in which the live room looked now says so in its log, and ends by putting the time in the world. A re-run does that where the log says, whether or not it has looked itself.

**Cost.** About 25 bytes in such a step's log, before compression. Games must be rebuilt.

**Test.** `tests/e2e/replay/test_restored_process.py::test_nor_in_a_room_that_is_opened_from_a_world_file`, which was expected to fail. The test after it shows why the first attempt was undone.
