# In a server with descriptor 2 closed, a warning overwrote the room's shared memory
Kind: re-run. State: fixed.

**Found by** two model testers.

**How it showed.** After one uplink died, no other could start.

**Cause.** The shared memory took the number 2, and the SDK logged to it.

**Fix.** A room opens `/dev/null` as any standard descriptor that is closed. That protects the game's own files too.

**Cost.** None.

**Test.** `tests/e2e/record/test_server_habits.py::test_the_next_uplink_starts_in_a_server_without_standard_error`, seen to fail without the fix.
