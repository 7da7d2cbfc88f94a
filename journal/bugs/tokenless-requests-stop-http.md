# Requests with no token stopped all HTTP for two minutes
Kind: security. State: fixed.

**Found by** a model tester.

**How it showed.** 2,050 connections announced a chunked body for `/health`, and sent none.

**Cause.** A connection left the idle list once its head was admitted.

**Fix.** It stays there until its request is whole, unless its caller may send a body.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_http_connections.py::test_idle_connections_give_way_to_a_new_one`.
