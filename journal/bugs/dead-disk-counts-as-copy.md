# A dead disk under a live recorder counts as a copy for ever
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** ext4 went read-only under a recorder. After 90 s it was still a holder, with no warning and no repair. Two more
losses then took 4 of 4 marks. A disk whose syncs all failed gave no warning either.

**Cause.** Copies were counted from memory. An `open` that failed only cut the scrub short, and nothing reported failed writes.

**Fix.** `recorder/disk/disk_health` probes the disk every 2 s. After 15 s without success the recorder says so in its inventories, and
refuses to store or confirm anything. Gateways treat it as silent, name the reason, and still try it as the source of a last copy.
Files are now read through read-only descriptors. Counting every I/O error as damage was rejected: a disk that comes back would
find its files deleted. That was already so for failed reads, so an entry is now given up only if it fails twice while the probe
passes.

**Cost.** A small sync every 2 s on each recorder. Gateways must be upgraded first, or the copies still count.

**Test.** `src/gateway/failing_disks_test.cpp`, and `DiskFaults.ReadsThatAllFailForAWhileCostNothing` in
`src/recorder/disk_faults_test.cpp`.
