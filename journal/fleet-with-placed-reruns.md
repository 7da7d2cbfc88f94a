# The fleet, with placed and split re-runs

## The questions

`fleet.toml` has not run on separate machines since the ledger, the scheduler and split windows came. One computer [showed only gains](presses-on-100-machines.md) where 100 machines collapsed, so it cannot answer these.

1. On 100 machines: does every gate hold through the burst, the crashes, the lost machines and the partition, and where does the time of the slowest presses go? That is the fewest at which the burst is larger than the machines without rooms can take.
2. On 1,000, once 100 have left nothing to mend: what is F8-to-rerun at p99, and do five keepers, three gateways and the lists of workers hold at that size?
3. On 100: does every command work through `churn.toml`, where real links are slowed and a rack goes? And what does ff0cc037 take for `fleet.toml` on the same machines, since their speeds differ from day to day?

## The first runs on 100 machines

One run each, with `--scale 0.1`, on different machines. Every re-run was exact, every press was saved in full, and no mark was lost.

| | `fleet.toml`, d64fa481 | `churn.toml`, 62cb0d57 |
|---|--:|--:|
| F8-to-rerun of all presses: median; p99, s | 1.07; 4.7 | 1.03; 4.9 |
| Ordinary presses | 0.95; 2.7 | 1.00; 2.5 |
| The worst at a fault; in the burst; in the first 10 s | 4.7; 5.3; 4.9 | 2.1; none; 7.1 |
| Acknowledgement, p99, ms | 637 | 508 |
| Late steps after the first 10 s, % | 2.3 | 4.3 |
| Added to a step, p99.9, µs | 638 | 821 |
| Failed gates | Tick | Tick; Ran as written |

The churn run was given 150 s to fill its disks, where the manual asks for 160, so 225 parts of its set-up were left undone. That was our mistake. Its quiet minute had a p99 of 3.3 s, so churn made nothing slower.

**We first blamed the workers for the late steps, and were wrong.** Seven machines had over 70% of them, with no more work than the rest. Even the driver's own timers ran 30 to 55 ms late there, against 5.
The driver now reports stolen time. In the churn run, hosts took 3% of a second at the median, and 43% at p99. Such machines also make the slowest ordinary presses: a command that was asked on one spent up to 2 s finding its mark.

The logs of re-runs over 1.5 s showed two faults of our own.

- **Callers herd in the burst.** The slowest pieces waited 1 to 4 s in the queues of the seven workers without rooms, while other pieces began at once beside rooms. Every caller had probed those seven while they were idle.
  A full one sent the job back, but the caller then chose the next by its old probe. After four such moves the fifth worker had to keep the job.
- **Most slow ordinary presses were not split.** Their commands had waited 170 ms for the room's points, and given up.

## 500 machines

No more than 500 machines were to be had, so the second question is asked of those, with `--scale 0.5`. The full fleet is unmeasured.
