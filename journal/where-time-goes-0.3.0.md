# Where the time went at 0.3.0, on separate machines

Measured at bddffc7f (0.3.0), one run each, on one-core virtual machines with 4 GiB. Their speeds differ by up to two times, and all their traffic passes
a tunnel on their own core, where a packet costs about 130 µs. Among over 256 of them, a first packet to a peer can also be held up, for seconds if many start at once. 0.1.0 ran on 1,000 such machines, with a p99 of 5.3 s. G was 0.76 s for a 10 s window. The product was unchanged. The driver logged every press, and a
sampler read each core once a second. Both were throwaway patches, and the driver now does the same by itself. "Never" is a press with no answer in 10 s, or whose re-run failed for 30 s.

**At its full size the product collapses.** No re-run had a wrong hash. `bench/collapse/run` shows it on one computer, and the last section has the causes.

| F8-to-rerun of all presses, s | Median | 90% | 99% | Never |
|---|--:|--:|--:|--:|
| The limit | 0.3 | | 0.8 | |
| fleet.toml, 1,000 machines, all servers started together | 14.8 | never | never | 771 of 3,425 |
| The same, with seeds and gateways started 20 s earlier | 6.5 | 20.5 | never | 75 of 3,425 |
| fleet.toml, 100 machines | 1.8 | 4.4 | 12.8 | 1 of 346 |
| limits.toml, 100 machines | 19 | 65 | never | 17 of 639 |

**The limit.** Saving takes the bot's round trip, one more and a sync: 25 ms. Finding the mark and starting four workers take 35 ms. Making step 0 and moving 2 MB take 55 ms, and
a quarter of the window on an idle core 190 ms. The burst needs 380 core-seconds of about 430 spare cores, and a piece beside rooms gets 0.4 of one. So it can end about 0.8 s after its last press.

## Phases

These follow each press through its last piece, in ms: median / 99%. The 1,000 machines are the second run.

| Phase | 1,000 machines | Longest phase of the slowest tenth, in | 100 machines | The same |
|---|--:|--:|--:|--:|
| Saving | 113 / 7,250 | 1 | 93 / 4,840 | 10 |
| Starting the command, and tries that failed | 30 / 27,390 | 312 | 23 / 462 | 0 |
| **Finding the mark** | **4,265 / 12,904** | 10 | 198 / 2,328 | 1 |
| Waiting for split points | 5 / 522 | 7 | 201 / 481 | 0 |
| Reaching a worker, and its queue | 66 / 2,790 | 1 | 32 / 2,453 | 3 |
| Restoring | 233 / 2,849 | 2 | 151 / 3,438 | 6 |
| Playing | 875 / 3,801 | 2 | 619 / 5,510 | 15 |

The burst's presses were half done after 12.1 s, and nine tenths after 22.9 s. On 100 machines that was 4.5 and 10.1 s, and the last took 16.8.

| The 99%, or else the figure | 1,000 machines | 100 machines |
|---|--:|--:|
| F8-to-rerun, s: ordinary; at a fault; in the burst; in the first 10 s | never; 34; 27; never | 7.6; 10; 16; never |
| Acknowledgement, s: the same | never; 6.3; 4.8; never | 3.5; 2.6; 0.9; never |
| A room's recording: CPU; memory; bytes against naive | 2.3%; 82 MB; 6.3% | 2.2%; 74 MB; 4.5% |
| Late steps after the first 10 s, with no control | 7.4% | 3.5% |
| Failed gates | Durable, Tick, Recovers, Ran as written | Tick, Recovers |

## Cores

In %, from 100 to 290 s of that run on 1,000 machines.

| | Games and driver | Services | Plays | Network | Taken by the host | Waiting for a disk | Idle | Packets a second | Connections |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 914 with rooms | 48 | 8 | 0 | 14 | 2 | 0 | 29 | 520 to 770 | 310 to 390 |
| 51 without | 2 | 6 | 32 | 20 | 7 | 0 | 33 | | |
| **31 seeds with rooms** | 44 | 9 | 0 | 30 | 17 | 0 | **1** | 2,500 | 2,000 |
| **3 gateways** | 2 | 27 | 0 | 45 | 26 | 0 | **0** | 4,800 | 6,800 |

Packets and connections are single samples. A host takes most from the machines that send most.

## Why the last were last

**On 1,000 machines they waited for 35 full machines, while 280 cores were idle.**
- Started together, the fleet never founded its ledger, in 13 minutes. A second try, with limits.toml, had none after four.
- With a ledger, all but 28 look-ups still took over 3 s, which is `kLedgerTime`. In that run the keepers were first chosen from among the seeds and gateways' machines.
- Workers verified 17,052 marks and failed 40,935 times. Each failure is tried again.
- Uplinks left a "slow disk" 8,708 times, though disks were hardly waited for. They saw a recorder fail 3,412 times, where the 72 faults explain ~900. One recorder wrote 116 MB/s, where the median was 2.
- `status` and `marks` timed out. Lists that came lacked marks that had been saved nine minutes before, and said only that they "may be incomplete".
- So the driver could not audit most marks, and called at least 384 lost. The five of those that were tried again re-ran. In the first run it called 7,977 lost, and none was tried.
- Without the look-up and its retries, presses would still have taken 1.7 s at the median and 11.4 s at 99%.

**On 100 machines it is the tail.** Of the slowest 35 presses, 21 played in one piece, 17 were in the burst, and 10 were in rooms under 30 s old.
A re-run's slowest piece took 1.6 times as long as its quickest at the median, and 6.8 times at 99%. Of 957 pieces, two were started again.

## The hard cases

limits.toml on 100 machines has 30 s windows. G is 2.3 s in light rooms and 4.7 s in heavy ones. About 37 cores are spare.

| Period | Presses | The limit, s | Median | 90% | Unanswered | Cores that played; were idle |
|---|--:|--:|--:|--:|--:|--:|
| The first 10 s | 11 | ~1 | 11.7 | never | 3 | 1; 13 |
| Quiet | 36 | ~2 to 4 | 6.5 | 11.6 | 0 | 8; 29 |
| Ten times the presses, for 20 s | 208 | ~4 | 17.8 | 47.6 | 0 | 18; 8 |
| 150 presses in a second | 151 | ~10 | 50 | 90 | 6 | 18; 2, in the next minute |
| A new build in every room | 11 | ~2 | 40 | never | 5 | 16; 2 |
| A third of the recorders down for 25 s | 17 | ~2 to 4 | 14.2 | 22.5 | 0 | 7; 12 |

The worst press took 22 s when quiet, and 92 s at ten times the presses. Under overload only half of the spare cores play. The rest move bytes: 4 to 7 MB/s from each machine, against 1.8 when quiet. Re-runs share cores and all end late,
47 splits were thrown away and played again whole, and presses still took 26 s at the median in the 15 to 50 s after the spike. Recorders that were down for 25 s were given up, and their data copied.
The driver also could not find 5,218 screenshots that were said to be stored. On one computer that was a wrong list, and no loss.

In a run that was spoilt by its script, 40 of 100 recorders refused all data, as not admitted. The rooms then crowded on eight of the others, and **99% of presses had no answer.**

## What follows from it

The machines mostly waited, for 35 that were full. So the way in which they coordinate changes first. A model reviewer traced eight loops in which slowness made more work:

1. A recorder or worker that knew no others called all 32 seeds, again and again.
2. Every recorder polled all seeds to found the ledger, and all had to answer in 0.7 s.
3. Everybody joined and watched a lone founder, which then could not recruit.
4. A look-up asked four seeds, and each asked a further keeper every 150 ms. So 55 questions a second became 1,015 calls.
5. A slow look-up surveyed everybody.
6. A failed verification was dealt again at once, by all three gateways.
7. An upkeep connection was made again after 3 s without progress.
8. A late recorder was replaced, at the cost of a base.

On 100 machines it was the tail: re-runs in one piece, and young rooms that each pushed 20 MB to three machines. Those come next.
