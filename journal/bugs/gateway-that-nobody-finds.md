# A gateway that no recorder finds

**Seen:** with two gateways behind one DNS name, one of them listed no marks. And a gateway whose name resolves only once `/health` is well, as under a readiness probe, never became ready.

**Cause:** recorders call the gateways of their settings, and those that gateways name. With one name, all recorders reached the same gateway, and the other may reach only itself by that name, so nobody named it.
In the second case the gateway was named, but by a name that led nowhere.

**Fix:** a gateway calls the recorders that it has never heard, or the seeds if it knows none, and gives its own address. If one answers and still does not report, it adds its IP address.
It offers that only if its machine has exactly one, since another, such as a container bridge's, would lead a recorder to its own machine.

**Test:** `Reports.AGatewayThatNobodyKnowsOrCanResolveIntroducesItself`.
