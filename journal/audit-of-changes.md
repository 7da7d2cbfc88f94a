# Auditing contested changes

A model that wrote neither the ledger nor [the audit](audit.md) made these runs, with seed 1, upgrading from ff0cc037.
The computer was busy, so promises about time were only reported. The long and engines runs were not made.

| Run | Programs | Result |
|---|---|---|
| Upkeep | 45f8421f | Passed, with 13,113 re-runs |
| Outage | 45f8421f | Failed by the audit's mistake: it wanted `identical` for a script's comment, which is at best `equivalent`. The same record breaks no other check |
| Changes | 45f8421f | Linearizable, and no mark was lost. **Failed:** five released marks re-ran, saying that the ledger had not answered, with no fault planned |
| Changes, moving on to other marks | 502bbe33 | Failed by the new workload's mistake: five marks were left in the bin and were purged, soon after recorders had logged that it was full |
| Changes, restoring those | 96d3a2d1 | Passed: 24,202 requests were linearizable, 8,859 of them changes that were made, and no mark was lost. An edit's p99 was 37 ms |

**The first run proved less than it seemed to.** Its three contested marks had their 1,000 edits after 71 s, and the first fault comes at 76 s.
So every edit under a fault was refused. The contest now moves to three other marks every 30 s, and a check fails if one runs out.

**Its failure is not fully explained.** For 10 s, acknowledgements rose from 15 ms to as much as 3.7 s, and edits timed out. Repair had ended 4 s before, and other work
shared the disk, so a stalled disk is likely. The later runs timed a sync beside them, and had neither a slow one nor that failure. The check is unchanged.

In the last run, 2 of 22,717 steps were over 2 ms, the worst 2.3 ms.
