# A renewed room.toml lost a `recorders` line that had been added to it
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** Rooms then needed a gateway to start.

**Cause.** `gateways`, `recorders` and `copies` were always taken from server.toml, even if it had none.

**Fix.** They are kept unless server.toml has them.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_tokens.py::test_a_servers_new_file_has_the_settings_of_the_old_one`, seen to fail without the fix.
