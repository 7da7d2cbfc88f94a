# A host whose first address is silent is never reached
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** Servers' names had an IPv6 address that a firewall dropped. F8 stayed pending, and `rerun` found no recorder.

**Cause.** `asio::async_connect` tries the next address only when one fails, and each new connection began at the first again.

**Fix.** `os/tcp_connector` gives each address a head start of 50 ms, keeps all attempts open, and takes the first that answers.
The resolver then puts that address first. The client's uploader has its own connections, and already moved on.

**Cost.** 50 ms for each silent address, once in a process.

**Test.** `tests/e2e/cluster/test_names.py::test_a_host_whose_first_address_is_silent_is_reached_at_its_second`, seen to fail without the
fix.
