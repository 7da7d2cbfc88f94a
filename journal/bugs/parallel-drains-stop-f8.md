# Two drains at once could leave too few machines for F8
Kind: hang. State: fixed.

**Found by** a model tester of the core.

**How it showed.** Of four recorders two were drained, and presses stayed pending.

**Cause.** Each drain counted the machines, and then stored its fact.

**Fix.** It counts again after storing, and undoes itself if too few are left. A lock would have served only one gateway.

**Cost.** One more round of reports. Both drains may be refused.

**Test.** `Membership.TwoDrainsAtOnceLeaveEnoughMachines`, seen to fail without the fix.
