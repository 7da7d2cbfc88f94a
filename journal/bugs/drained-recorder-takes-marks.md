# A recorder that is "safe to stop" takes new marks whenever it hears no gateway
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Three drained machines took 8 of 8 presses during a gateway's restart. A mark was gone once they had been
stopped.

**Cause.** A recorder was draining only while the last reply of some gateway said so.

**Fix.** The gateway's reply carries the drain's fact, and the recorder syncs it to its ledger. Only a later fact ends the drain.
"Safe to stop" waits until the recorder reports a stored drain that no known undo beats. A hold that was under way when the drain
came is not acknowledged.

**Cost.** New fields in inventories. A recorder that is not upgraded yet still forgets.

**Test.** `Membership.ADrainOutlastsTheGatewaysAndARestartUntilItIsUndone` in `src/gateway/membership_test.cpp`.
