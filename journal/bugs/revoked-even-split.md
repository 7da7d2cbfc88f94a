# A revoked token released a mark in an evenly split cluster
Kind: access. State: fixed.

**Found by** a model tester.

**How it showed.** With six machines split three and three, a token that was revoked on one side released a mark on the other. An operator's token could also give the other side up first.

**Cause.** A release needed half the machines, so two halves missed each other. `drain --lost` needed none.

**Fix.** Both need a strict majority. A minority can give others up only with a signature by the authority's key, which names the token and the recorder. A server that is cut off still serves reads to the token: to stop that takes leases, which would stop re-runs whenever no gateway is up.

**Cost.** With exactly half the machines down, nothing is released. Tests that released with three of six down now have a seventh machine.

**Test.** `Operations.HalfTheMachinesNeitherReleaseAMarkNorGiveTheOthersUp`, seen to fail without the fix.
