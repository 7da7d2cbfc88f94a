# A renewed token's file lacked the cluster's settings
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** A `budget` that had been added to server.toml was gone. Written over that file, the new one had no gateways either.

**Cause.** `token` copied three settings, and accepted an empty file.

**Fix.** A server's or room's file keeps all other settings of the old one. A source that names no server is refused.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_tokens.py::test_a_servers_new_file_has_the_settings_of_the_old_one`, seen to fail without the fix.
