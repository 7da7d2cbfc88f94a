# A renewed room.toml lost the addresses that were added to it
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** Gateways and recorders that were added to studio/room.toml were missing from `tickrec token room --role room`.

**Cause.** The lists of server.toml replaced those of the old file.

**Fix.** The old file's addresses follow those of server.toml. An old list that shares none with it is taken to be from before a move, and is dropped.

**Cost.** An address that is removed from server.toml alone stays in a renewed room.toml.

**Test.** `test_a_rooms_new_file_has_the_addresses_that_were_added_to_the_old_one` in tests/e2e/cluster/test_tokens.py.
