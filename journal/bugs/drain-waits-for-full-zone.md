# A drain never ends beside a full zone
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** Of three zones, one had no room even for repairs. The drain of a machine in another never ended. After a first fix it still hung in about one run in four.

**Cause.** It waited for every mark to be in all three zones. And a mark gets one repair order at a time: a window that the full zone kept refusing went first for ever, ahead of another hold that lacked a zone with room. The guess that an empty zone can be too small for a mark was a third way to hang, though not the tester's.

**Fix.** A drain waits for a third zone only if the mark fits there. Repair makes every copy that a drain would wait for before any other.

**Cost.** None.

**Test.** `Membership.ADrainDoesNotWaitFor…` (two) and `Membership.AHoldThatAFullZoneRefusesDoesNotKeepTheMarksOtherHoldsWaiting`, seen to fail without the fix.
