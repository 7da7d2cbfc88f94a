# Two gateways could both claim a mark, on machines with two recorders each
Kind: loss. State: fixed.

**Found by** a model tester of the core, by reading. It was then shown with the real servers in simulated time.

**How it showed.** A mark's holders were silent, and another gateway had claimed it at the second recorder of most machines. An edit with `was` went ahead all the same, so two such edits could both succeed.

**Cause.** A machine counted as soon as any of its recorders had granted the claim.

**Fix.** Its recorders share its vote. The first version counted a machine once most of its recorders had granted, and a model tester showed that two dead disks on three machines then stopped releases by filter.

**Cost.** A machine with one of two recorders down has half a vote.

**Test.** `Changes.TwoGatewaysDoNotBothClaimMachinesThatHaveTwoRecorders`, seen to fail without the fix, and `NorDoesADeadRecorderOnEachOfHalfOfThemStopAClaim`, seen to fail with the first version.
