# A gateway that could not reach its own advertised address could not mark or widen over HTTP
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** With `advertise` set to a forwarded port, `POST marks/ID/widen` answered "no gateway could answer".

**Cause.** The API calls its own gateway as a client does, and knew only the advertised address.

**Fix.** It also has the address that it is bound to.

**Cost.** None.

**Test.** `tests/e2e/test_api.py::test_a_gateway_that_cannot_reach_its_advertised_address_widens`, seen to fail without the fix.
