# Exit dropped bytes that send had taken
Kind: lost data. State: fixed.

**Found by** a model tester.

**How it showed.** A client that paused for 5 s got 4,015,104 of 5,242,880 bytes, and a clean end.

**Cause.** The host gave its own buffer up 2 s after exit.

**Fix.** Exit closes each socket as `close` does, and waits for it. The 60 s now count from the peer's last progress. Bytes that are given up cause a reset and a warning.

**Cost.** `record` exits later if a client is slow.

**Test.** `tests/e2e/servers/test_sockets.py::test_exit_waits_for_a_client_that_has_paused`.
