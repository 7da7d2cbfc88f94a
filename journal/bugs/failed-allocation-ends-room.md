# An absurd allocation ended the room, though the game would have handled it
Kind: hang. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** `malloc` or `reserve` of a bad length from a packet gave "its world is full".

**Cause.** Every failed allocation ended the call.

**Fix.** A size that no world could hold, which includes 0xffffffff, fails as in any program. An uncaught `bad_alloc` from that still names the limit. A smaller request that does not fit still ends the room, since the plain program would have had that memory.

**Cost.** Games must be rebuilt.

**Test.** `tests/e2e/replay/test_cxx_state.py::test_an_absurd_allocation_fails_and_the_room_plays_on`, seen to fail without the fix.
