# With full shares and no gateway, marks were never repaired
Kind: loss. State: partly fixed.

**Found by** a model tester's record check, which lost ten acknowledged marks.

**How it showed.** Two disks of six were replaced. After 80 s, 12 of 72 marks still had two copies, beside unmarked history. Two more lost disks then destroyed marks.

**Cause.** [Such repair stopped at 80% of a share](gatewayless-repair-fills-shares.md), so that spare copies would leave room for presses.

**Fix.** The limit holds only while a copy may prove spare: some recorder is silent, and the hold has been short for under five minutes. Otherwise repair may use what a gateway's may. Without that wait, a reboot or a short split would again stop F8 until a gateway is back. To let presses overlook spare copies would cure both, and was not tried for lack of time.

**Cost.** With no gateway, a split of over five minutes can fill the shares with spare copies. F8 is then refused until a gateway is back.

**Test.** `FullShares.DoNotStopTheRepairOfReplacedDisksWithNoGateway` and `NorOfAMachineThatStaysDown`, seen to fail without the fix. Expected to fail: `FullShares.DISABLED_NorDoTheyDelayThat`.
