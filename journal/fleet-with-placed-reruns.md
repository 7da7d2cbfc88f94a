# The fleet, with placed and split re-runs

## The questions

`fleet.toml` has not run on separate machines since the ledger, the scheduler and split windows came. One computer [showed only gains](presses-on-100-machines.md) where 100 machines collapsed, so it cannot answer these.

1. On 100 machines: does every gate hold through the burst, the crashes, the lost machines and the partition, and where does the time of the slowest presses go? That is the fewest at which the burst is larger than the machines without rooms can take.
2. On 1,000, once 100 have left nothing to mend: what is F8-to-rerun at p99, and do five keepers, three gateways and the lists of workers hold at that size?
3. On 100: does every command work through `churn.toml`, where real links are slowed and a rack goes? And what does ff0cc037 take for `fleet.toml` on the same machines, since their speeds differ from day to day?
