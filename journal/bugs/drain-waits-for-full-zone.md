# A drain never ends beside a full zone
Kind: hang. State: partly fixed.

**Found by** a model tester.

**How it showed.** Of three zones, one had no room even for repairs. The drain of a machine in another never ended.

**Cause.** It waited for every mark to be in all three zones. That alone was not all: repair also kept trying a window's copy to
the full zone, ahead of the mark's other holds, which had only two copies left.

**Fix.** A drain waits for a third zone only if that has room. Repair makes the copies that add a machine or a second zone first.
In a later run of the tester's script, the drain still waited over 80 s for one mark, and in the next it ended. The cause is not known.
A guess: the small zone counts as having room, and that mark does not fit. No test forces this yet.

**Cost.** None.

**Test.** `Membership.ADrainDoesNotWaitForAThirdZoneThatHasNoRoom` in `src/gateway/membership_test.cpp`.
