# A ledger that was founded as the set-up ended did not admit its gateway
Kind: hang. State: fixed.

**Found by** [pausing the cluster tests' servers](../pausing-the-cluster-tests.md).

**How it showed.** Every recorder's disk was emptied within 2 s of the first mark. The gateway then refused every release, as one that is new to the cluster.

**Cause.** The change that ends the set-up left out the servers that the old ledger had admitted, and it reached the new ledger.

**Fix.** That change names every server that the gateway knows of.

**Cost.** One larger change in a cluster's life.

**Test.** `FoundingAsTheSetUpEnds` in `src/gateway/founding_test.cpp`, seen to fail without the fix.
