# With full shares and no gateway, marks were never repaired
Kind: loss. State: fixed.

**Found by** a model tester's record check, which lost ten acknowledged marks.

**How it showed.** Two disks of six were replaced. After 80 s, 12 of 72 marks still had two copies, beside unmarked history. Two more lost disks then destroyed marks.

**Cause.** [Such repair stopped at 80% of a share](gatewayless-repair-fills-shares.md), so that spare copies would leave room for presses.

**Fix.** At first the limit was kept for five minutes while some recorder was silent, so marks still waited that long. Now a copy that may prove spare
[counts outside the share](../one-repair-planner.md) for those five minutes, and recorders drop spares themselves.

**Cost.** With no gateway, a split of over five minutes can fill the shares with spare copies. F8 is then refused until the split ends.

**Test.** `FullShares.DoNotStopTheRepairOfReplacedDisksWithNoGateway` and `NorOfAMachineThatStaysDown`, seen to fail without the fix. So was `NorDoTheyDelayThat`.
