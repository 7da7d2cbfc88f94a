# A backup that is started beside its cluster joins it, and takes live marks with it
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Copies of the folders ran at other addresses, with their own gateway. Live rooms were placed on them, and marks
went when they were thrown away.

**Cause.** A folder remembers the other recorders' addresses, and called them whatever its settings said.

**Fix.** A folder also remembers its own address and the servers of its settings. If both have changed, it keeps the others only
as silent placeholders, until its settings lead to them. With all-new gateways it also ignores the seeds that it knew. So a drill
works, apart from its cluster. Stopping on meeting a live namesake was rejected: it fails if the namesake is down as the drill
starts.

**Cost.** A recorder that moves and changes its settings at once needs a seed or a gateway to find the others.

**Test.** `Drill.OpensItsMarksAndNeverCallsTheLiveCluster` in `src/gateway/membership_test.cpp`.
