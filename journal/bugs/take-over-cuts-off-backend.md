# A take-over dropped all datagrams to the server's own service
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A server asked a UDP service whether to admit each client. After a take-over the service got nothing, and nobody was admitted.

**Cause.** [Every address that had been heard from](take-over-sends-to-old-clients.md) was taken for an old client, until it spoke again. A service only answers.

**Fix.** An address that the server sent to before any socket had heard from it is no client.
At first that included a client whose socket had been closed, or had forgotten it for 4,096 others (take-over-sends-to-old-players). The latest 4,096 such clients are now remembered.

**Cost.** A client to which the server speaks first is taken for a service, and still gets packets. The first 4,096 such addresses are remembered.

**Test.** `tests/e2e/servers/test_sockets.py::test_a_take_over_goes_on_sending_to_the_servers_service` and the test after it, seen to fail without the fix.
