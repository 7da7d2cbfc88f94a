# What a client drops is listed nowhere if it never reaches the uplink again
Kind: promise. State: open.

**Found by** a model that listed the manual's exceptions.

**How it showed.** A room gave its clients an address at which nothing listened. They took screenshots and left, and the session listed none, stored or dropped.

**Cause.** A client reports its drops over the link that has failed.

**Fix.** None is possible within the SDK: that link is its only way to the room. The client's own `status()` counts them. To call every client that has a ticket and sent nothing a drop would be wrong for all that never record.

**Cost.** None.

**Test.** `tests/e2e/record/test_clients.py::test_what_a_client_drops_is_listed_though_it_never_reaches_the_uplink`, expected to fail.
