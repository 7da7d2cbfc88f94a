# The one file that the manual says to back up could not make tokens
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `token` also wanted `authority.pem`.

**Cause.** The certificate was read only from that file, though every server's settings have it.

**Fix.** Without the file, it is read from the `server.toml` that `token` needs anyway.

**Cost.** None.

**Test.** `tests/e2e/install/test_options.py::test_the_key_and_a_servers_settings_are_enough_to_make_tokens`, seen to fail without the fix.
