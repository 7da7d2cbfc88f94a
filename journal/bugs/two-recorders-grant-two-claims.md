# Two gateways could both claim a mark, on machines with two recorders each
Kind: loss. State: fixed.

**Found by** a model tester of the core, by reading. It was then shown with the real servers in simulated time.

**How it showed.** A mark's holders were silent, and another gateway had claimed it at the second recorder of most machines. An edit with `was` went ahead all the same, so two such edits could both succeed.

**Cause.** A machine counted as soon as any of its recorders had granted the claim.

**Fix.** It counts once most of them have.

**Cost.** While a holder is silent, a machine with one of two recorders down does not count towards edits with `was`, or releases by filter.

**Test.** `Changes.TwoGatewaysDoNotBothClaimMachinesThatHaveTwoRecorders`, seen to fail without the fix.
