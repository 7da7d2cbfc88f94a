# `drain` said "safe to stop" with marks left in one zone
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** One of a zone's two recorders was down while the other was drained and retired. The other zone was then lost, and with it 5 of 10 marks.

**Cause.** A drain counted only the zones that had a recorder up.

**Fix.** While the cluster has two zones, a recorder is not safe to stop if its copy is the only one outside a single zone.

**Cost.** Such a drain waits until the zone's other recorder is back, or is given up.

**Test.** `TwoZones.ADrainWaitsForTheZonesOtherRecorderThoughItIsDown`, seen to fail without the fix.
