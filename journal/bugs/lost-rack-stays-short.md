# With the gateway and 9 of 20 recorders lost, marks stay at one copy
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** After 90 s, 15 of 40 marks still had one copy.

**Cause.** A recorder does not repair while it is in a minority. In a large fleet it judged that by its dozen links.

**Fix.** If most of those are silent and it has holds to see to, it surveys the fleet.

**Cost.** One survey every 10 s from each such recorder.

**Test.** `WithoutGateways.MarksAreRepairedWithNearlyHalfOfALargeFleetLost`.
