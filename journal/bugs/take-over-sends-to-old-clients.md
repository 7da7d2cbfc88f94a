# A take-over sent to the recorded clients
Kind: promises. State: fixed.

**Found by** a model tester.

**How it showed.** A server that sends from a second socket went on sending to an old client.

**Cause.** Only the socket that had heard a client knew it.

**Fix.** The world lists the earlier host's clients. No socket sends to one until it is heard again.

**Cost.** None.

**Test.** `tests/e2e/servers/test_sockets.py::test_no_socket_of_a_take_over_sends_to_an_old_client`.
