# A server that calls `tickrec_parallel_for` does not link
Kind: refusals. State: open.

**Found by** a model reviewer, who tried job systems on servers.

**Cause.** The library that a server's plain program is linked with lacks the call.

**Fix.** None was tried. To make it link is not enough: nothing tests such jobs beside a server's threads.

**Test.** `tests/e2e/servers/test_open_server_issues.py::test_a_server_that_calls_parallel_for_links`, which is expected to fail.
