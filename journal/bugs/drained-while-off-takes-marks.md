# A recorder that was drained while it was off took marks if it was started with no gateway up
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** Three such machines were started in an outage, and then removed. 1 of 34 and 2 of 64 marks went with them.

**Cause.** It had never stored its drain, and heard of it only from a gateway.

**Fix.** The drain of a silent recorder is stored on every recorder that is up. One that starts, or hears no gateway, already asks others for revocations, and now gets its drain with them. It is open for the round trip that this takes.

**Cost.** One call to each recorder, for such a drain or its undo.

**Test.** `Membership.ARecorderThatWasDrainedWhileOffHearsOfItWithNoGateway`, seen to fail without the fix.
