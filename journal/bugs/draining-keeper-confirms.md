# A spare copy was dropped on the word of a recorder that was being drained
Kind: loss. State: fixed.

**Found by** a model's reading of the code.

**How it showed.** In a test, an order to drop a fourth copy named a keeper whose drain had begun. The copy went, and the mark had two that would stay.

**Cause.** Gateways choose no draining keeper, but an order can be late, or come from one that has not heard of the drain. `ConfirmHolds` did not look at it, though another gateway may have counted the spare to call that keeper safe to stop.

**Fix.** A recorder that is being drained confirms nothing.

**Cost.** None.

**Test.** `Repairing.KeepsACopyIfAKeeperIsBeingDrained`, seen to fail without the fix.
