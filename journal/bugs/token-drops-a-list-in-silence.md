# `token` replaced a room's list of servers without a word
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `room.toml` listed other recorders than `server.toml`, and a renewed file had only the latter's. The manual said that added settings are kept.

**Cause.** A list with no address in common is taken to be from before a move.

**Fix.** It is still replaced, or a moved cluster's rooms would keep dead addresses. The command names what it left out, and the manual says so.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_tokens.py::test_a_rooms_new_file_has_the_addresses_that_were_added_to_the_old_one`, seen to fail without the fix.
