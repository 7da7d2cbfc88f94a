# A take-over gave a new client's packets to an old player
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** A server gave each client a UDP socket on its one port, connected to that client. After a take-over, a newcomer's packets were read from an old player's socket.

**Cause.** The new host bound each socket again, and connected none.

**Fix.** The world connects them in its first step under the new host. That step gets no packets, and a socket drops what it took before it was connected.

**Cost.** Packets of that first moment are a step late, or lost. The server must be rebuilt.

**Test.** `tests/e2e/servers/test_sockets.py::test_a_take_over_connects_each_clients_socket_again`, seen to fail without the fix.
