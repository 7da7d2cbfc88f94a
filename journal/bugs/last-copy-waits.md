# A mark's last copy could wait for seconds that nothing needed
Kind: loss. State: fixed.

**Found by** the load test, in 2 of about 14 runs of a workload that takes three copies within 22 s. One loss was never traced.

**How it showed.** That workload rolls one disk back, restarts the gateways, destroys two machines at 18 s and damages a disk at 23 s. It was run again on real processes 22 times, with seeds 4 to 10. No run lost a mark to the old disk. One lost an old mark, and kept no logs; ten more runs of its seed did not.

**Cause.** Not shown for that run. The only faults that can reach an old mark there are the two machines and the damage, 5 s later, which is more than is promised. But a test in simulated time shows that repair could have won that race. A new gateway gave an old hold's silent holders the 20 s of a new hold's maker. And it could choose a machine that had just restarted, and then wait 3 s for it.

**Fix.** A last copy of a hold that once had all its copies is repaired at once, and to a recorder that is ready if there is one. Three losses can still be quicker than any repair. Ten runs with the fix lost nothing, which is too few to show a change.

**Cost.** A gateway under 20 s old makes a spare copy when two holders are silent for 3 s, as an older one does.

**Test.** `RepairerTest.ALastCopyWaitsNeitherForNewGatewaysNorForRecordersThatHaveJustStarted`, seen to fail without the fix.
