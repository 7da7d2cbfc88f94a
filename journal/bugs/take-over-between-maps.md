# A take-over from a step with no open UDP socket sends to the recorded clients
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** A mark was made while a server's port was closed for a change of map. The take-over opened the port again, and streamed to the old player.

**Cause.** The clients of a closed socket are in `forgotten_clients`. They become former clients, to which [no socket sends](take-over-sends-to-old-clients.md), only in an open `DatagramSocket`'s `meet_new_host`.

**Fix.** The server notes them once for each new host, whether or not a socket is open.

**Test.** `tests/e2e/servers/test_sockets.py::test_a_take_over_while_the_port_is_closed_sends_to_no_old_client`, which was an expected failure.
