# A gateway did not say that its `web.pem` was bad
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** On loopback it started, logged nothing, and reset HTTPS connections. Elsewhere it stopped, and blamed "the settings".

**Cause.** On loopback the certificate is first used by the first HTTPS connection.

**Fix.** The gateway tries the file as it starts, and logs its name and the reason. On loopback it still serves plain HTTP. An encrypted key fails at once, where OpenSSL would ask for its pass phrase.

**Cost.** A key's pass phrase cannot be typed at a terminal.

**Test.** `tests/e2e/cluster/test_forwarded_ports.py::test_a_web_certificate_that_lacks_its_key_is_named_at_the_start`, seen to fail without the fix.
