# Idle connections with no token stopped the HTTP port
Kind: access. State: fixed.

**Found by** a model tester.

**How it showed.** 2,010 of them made `/health` hang for 29 s.

**Cause.** At its limit the server stopped accepting.

**Fix.** It closes the connection that has been longest without an admitted request.

**Cost.** At the limit, a browser may have to open its connection again.

**Test.** `tests/e2e/cluster/test_http_connections.py::test_idle_connections_give_way_to_a_new_one`, seen to fail without the fix.
