# A gateway that could not reach its own advertised address could not mark or widen over HTTP
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** With `advertise` set to a forwarded port, `POST marks/ID/widen` answered "no gateway could answer".

**Cause.** The API calls its own gateway as a client does, and knew only the advertised address.

**Fix.** It also has the address that it is bound to. The first version took `::1` for `[::]`, and a model tester showed that a machine may have none. It now takes 127.0.0.1, unless IPv6 listeners there refuse IPv4.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_api.py::test_a_gateway_that_cannot_reach_its_advertised_address_widens` and `test_forwarded_ports.py::test_the_api_reaches_its_gateway_on_every_address_of_a_machine_with_no_ipv6_loopback`, each seen to fail without the fix.
