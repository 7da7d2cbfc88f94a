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

## Two changes

A caller now probes all its workers anew after one sends a job back. And a command waits twice as long for split points, and may open a fourth cheap piece.
They were timed together, in one more run on 100 other machines, as 2e1c34e8 with these and one fix to long windows. Those machines had fewer late steps, so some of the gain may be theirs.
The first change can hardly act outside the burst, which is all that tells them apart.

| s | Before | After |
|---|--:|--:|
| All presses: median; p99 | 1.07; 4.7 | 0.93; 3.9 |
| The burst: median; worst | 2.7; 5.3 | 2.2; 4.2 |
| The longest that a slow re-run's piece waited to start | 4.1 | 1.1 |
| Ordinary presses: median; p99 | 0.95; 2.7 | 0.86; **3.2** |
| Re-runs in one piece, of 377 | 90 | 41 |

The slowest ordinary presses were then asked on one crowded machine, where finding the mark and probing took up to 4 s. We did not try fewer probes, or starting an overdue piece a second time.

`worker_burst.py`, on a computer at a load of 80 to 170 and before these changes, gave one of four workers 44% of 120 re-runs. The last took 51 and 60 s in two runs, where an even share takes 11 and 15.
A worker counts its own use as spare, so with no idle time the busiest may look freest. That is untested.

## 500 machines

No more than 500 machines were to be had, so the second question is asked of those, with `--scale 0.5`. The full fleet is unmeasured.
100 machines had left cheaper questions, such as those just above. We ran it all the same, so that the release has a figure at scale.

| | Target | 500 machines, 6fefdd42 | 100 machines, just before | 1,000 machines, f5045b1 of 0.1.0 |
|---|--:|--:|--:|--:|
| Presses; re-runs | | 1,707; 4,044 | 346; 1,840 | 3,425; 4,195 |
| F8-to-rerun, p99 of all presses, s | 2.5 | **7.3** | **3.9** | **5.3** |
| Its median | | 1.04 | 0.93 | 1.33 |
| Ordinary presses, p99 | 1.5 | **3.9** | **3.2** | **2.2** |
| At a fault; in the burst; in the first 10 s | 3 | **6.6; 15.5; never** | **3.4; 4.2; 5.2** | **5.0; 5.7; never** |
| A re-run's processor time; its time in one piece: medians, s | | 0.90; 1.21 | 0.96; 1.28 | |
| Acknowledgement, p99, ms | 100 | **1,250** | **657** | **145** |
| At a fault; in the first 10 s | 1,000; 2,000 | **1,350; never** | **2,040; 2,520** | **2,490; never** |
| The burst, all answered, s | 2 | **never** | 1.3 | **2.8** |
| Presses saved in full and in time, % | 99.9 | **99.82** | 100 | 99.94 |
| Three copies again, s | 60 | 21 | 21 | 46 |
| Patched re-run: median; p99, s | | 1.8; 5.3 | 1.6; 5.3 | |
| Added to a step, p99.9, µs | 500 | **772** | **503** | 420 |
| Steps with over 2 ms added; the worst, ms | | 824 of 17.9 million; 51 | 27 of 3.6 million; 25 | 158 of 35.8 million; 26 |
| Late steps, the start included, with no control, % | 0.2 | **3.8** | **1.4** | **0.96** |
| Recording CPU of a room, % | 2 | 1.7 | 1.7 | 1.3 |
| Recording memory of a room, MB | 60 | **80** | **75** | **84** |
| Bytes written, % of a world every 10 s | 5 | 3.5 | 3.5 | 3.2 |
| Idle share of a gateway's core, median, % | 67 | **12** | 73 | **61** |
| Part of a second that the host took: median; p99, % | | 3; 46 | 1; 17 | Not measured |

All three failed Tick. On 500 machines one disk was only half full at the start. Nothing was lost or wrong, and the median was better than 0.1.0's, but **the p99 was worse: 7.3 s, against 5.3 on 1,000 machines.** The two did not share machines, and the earlier run's stolen time is unknown.

- Hosts took 15% or more from 46 machines at the median. Those had 22% of their steps late, and the 266 that lost under 3% had 0.6%.
- The gateways' machines were 77 to 100% busy at the median, of which their hosts took 29 to 46. One lost touch with recorders 536 times, and another 41.
  Without the stolen time that is still more than 0.1.0's 39% for twice the fleet. We suspect the workers, which are now on every machine and call each gateway once a second. We took no profile.
  At 1,000 machines we expect one-core gateways to be full. Having workers call less often in a large fleet is the next thing to try.
- Three presses had no answer in 10 s. Two came at step 0 of a room that had just restarted on a full core, which took 7.6 s to pack its first base. The third came 6 s after the start.

## Against 389ed7a, on one computer

`reference.toml` with `duration_s = 100`, in turn on a 32-core AMD EPYC virtual machine that ran nothing else. Each commit used its own driver. This was before the two changes.

| | 389ed7a | 62cb0d57 |
|---|--:|--:|
| F8-to-rerun of 176 ordinary presses, p99, ms | 1,060; 1,070; 5,470 | 880; 869; 827 |
| Its median | 880; 859; 872 | 412; 409; 399 |
| The worst in the first 10 s | 8,470; never; never | 2,310; 1,830; 2,160 |
| Acknowledgement, p99 | 46; 43; 4,310 | 20; 130; 26 |
| Patched re-run, p99 | 1,010; 939; 1,150 | 1,040; 1,040; 1,080 |
| Recording CPU of a room, % | 0.69; 0.62; 0.61 | 1.13; 1.30; 1.10 |
| Recording memory of a room, MB | 84; 83; 87 | 49; 49; 50 |
| Failed gates | Tick in the first | None |

## What filled the gateways

`bench/gateway/upkeep.py` runs 500 real recorders and workers on one computer. A gateway's profile showed two causes.

| Cause | Change | Its own gain, at rest |
|---|---|---|
| Until the ledger's first change, each worker's call looked at every recorder, to see whether one was yet to be upgraded | It looks only when it has something to offer | That was 32% of the profile, and is now about 2% |
| Every worker called every gateway once a second | Gateways ask for one call in up to 5 s, by the number of workers | A gateway's packets fell from 1,981 a second to 810 and 799 |

Its processor time at rest went from 109 ms a second to 77 and 60. With five marks a second it went only from 84 to 76 and 75. The computer was busier in the later runs: a recorder took 1.3 to 1.8 times as long.
The price is that a large fleet's dead worker stays listed for up to 7 s, where it was 3, and a new mark waits up to 5 s to be verified.

On one-core machines a packet costs far more, and the earlier run's presses may have been slow for other reasons. So the second question is asked again, of 1,000 machines if there are so many: are the gateways now idle enough, and is the p99 back?

Again there were only 500. [The page of earlier figures](earlier-figures.md#the-fleet-of-010-and-020) has that run, of 5cfa828a. Every gate held, the gateways were 60% idle where they had been 12%, and the p99 fell from 7.3 s to 4.75.
One gateway's log had 37 silent recorders, which are as many as the workload's faults. But the hosts also took less, 1% at the median for 3, so we cannot say how much of the gain is ours.

We also guessed that the older marks were still being verified during the run, since each opens new connections. A change that paces them was written. But the one worker whose log we read had finished 90 s before the start, so it was dropped.

## The full fleet

The second question is still open for 1,000 machines. And gateways now keep a note of the ledger, and dispute one that is founded anew. Does a fleet whose servers all start at once still get one ledger, and keep it through its faults?
If there are not 1,000 machines, 100 can answer that.

There were not, so a22c8135 ran once on 100. All 346 presses were saved, 1,841 re-runs were exact, 48 releases went through, and every gate held but Tick.
**But its p99 was 6.9 s, its worst press took 19.7 s, and three steps went unhashed.** The median was 0.94 s, as before.

Two machines, whose hosts took a fifth of their time, had 1,690 of the 1,759 steps with over 2 ms added, and the unhashed ones. The slowest re-run was asked on one of them, and spent 15 s finding its mark.
The slowest acknowledgements, of up to 5.8 s, were in rooms that had just started.
