# Repair with no gateway filled the shares, and F8 was refused until one was back
Kind: hang. State: fixed.

**Found by** a model tester of [the fix](no-repair-without-a-gateway.md), which caused it.

**How it showed.** Shares were 75% full, and two zones were apart for 45 s. Each copied everything, and presses then got `share_full`.

**Cause.** Only gateways drop spare copies, and a mark's last copy was copied with no limit.

**Fix.** Such repair stops at 80% of a share, or 85% for a last copy. Needing more than half the recorders was tried too, and taken out: three that are left of six must still repair.

**Cost.** With no gateway, marks stay short [for five minutes](full-shares-stop-gatewayless-repair.md) on recorders that are fuller than that.

**Test.** `LostCopies.LeaveRoomForAPressWhileNobodyDropsSpares`, seen to fail without the fix.
