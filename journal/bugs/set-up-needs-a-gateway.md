# Recorders that nobody admitted count as copies
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A cluster got its first marks while its gateway was down. Recorders that were then started for a test joined, and took copies.

**Cause.** Only a gateway, or an idle hour, ended the set-up.

**Fix.** A holder of a mark ends it after 2 s if it hears no gateway, and else after 10 s. It admits the recorders and gateways that it knows of.

**Cost.** A server that is first started later needs `tickrec admit`, with or without a gateway. With no quorum the set-up still goes on.

**Test.** `Fencing.TheFirstMarkEndsASetUpThoughNoGatewayRuns`.
