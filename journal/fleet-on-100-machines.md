# The rebuilt fleet on 100 machines

**The question.** The simulation prices packets, but not a core that four rooms, a recorder, a worker and a tunnel share. With delegates, leases, segments and recipes in place, where does a press's time go
on such machines, and what fills them? 100 machines are the fewest on which 0.3.0 was measured: [a p99 of 12.8 s](where-time-goes-0.3.0.md). They cannot show the collapse, only what would be in the way after it.

## b8c35f29

One run of `fleet.toml --scale 0.1`, on one-core virtual machines whose speeds differ by up to two times. It had the new founding, delegates, segments and recipes, but no leases, and the old rules for leaving a recorder.
Every gate held, without part 3 of Tick. G was 0.65 s, against 0.76 s on the machines of 0.3.0's run, so some of the gain is theirs. The limit is still about 0.3 s at the median and 0.8 s at 99%.

| Presses, ms | Median | 90% | 99% | Last | Longest phase of the slowest tenth, in |
|---|--:|--:|--:|--:|--:|
| **all: 346** | 919 | 1960 | 4200 | 7600 | |
| save | 58 | 211 | 1970 | 4400 | 6 |
| command | 16 | 43 | 156 | 562 | 0 |
| find | 82 | 245 | 826 | 1710 | 1 |
| dispatch | 130 | 562 | 1510 | 5850 | 12 |
| restore | 114 | 266 | 526 | 903 | 1 |
| catch_up | 0 | 42 | 92 | 660 | 0 |
| play | 368 | 828 | 1540 | 2060 | 15 |
| rest | 10 | 26 | 52 | 86 | 0 |

| The 99%, or else the figure | 0.3.0 | b8c35f29 |
|---|--:|--:|
| F8-to-rerun of all presses, s: median; 99% | 1.8; 12.8 | 0.92; 4.2 |
| Ordinary; at a fault; in the burst; in the first 10 s | 7.6; 10; 16; never | 2.6; 2.9; 4.2; 4.9 |
| Acknowledgement, s: the same | 3.5; 2.6; 0.9; never | 0.66; 0.89; 0.71; 3.5 |
| A room's recording: CPU; memory; bytes against naive | 2.2%; 74 MB; 4.5% | 1.8%; 71 MB; 3.7% |
| Late steps after the first 10 s, with no control | 3.5% | 1.8% |

| Cores, % | Games and driver | Services | Plays | Network and others | Taken by the host | Idle |
|---|--:|--:|--:|--:|--:|--:|
| With rooms, quiet | 41 | 5 | 0 | 9 | 3 | 43 |
| With rooms, in the first 10 s | 44 | 28 | 2 | 10 | 4 | 11 |
| Without rooms, quiet | 2 | 2 | 15 | 7 | 1 | 72 |
| The busiest gateway, quiet | 2 | 9 | 0 | 13 | 11 | 67 |

No machine waited for a disk. The last were last because of where they played: pieces went to machines with rooms while those without were mostly idle.
The very last waited 5 s in every piece's restore, as two of its holders were destroyed. Rooms still left 79 "slow" disks.

## 9d6f7689

The same run on other machines, with leases, the new rules for leaving a recorder, better probes, and workers that are no longer at niceness 19. G was 0.63 s. The changes were not timed one by one.
**It failed Tick and Recovers.** Tick's p99.9 was 0.65 ms against 0.5: the middle machine had 0.36 ms in both runs, and four had 1 to 1.6 here. Recovers compared a p99 of 1.03 s before the faults with 1.55 s after. Neither is traced.

| Presses, ms | Median | 90% | 99% | Last | Longest phase of the slowest tenth, in |
|---|--:|--:|--:|--:|--:|
| **all: 346** | 739 | 1760 | 2960 | 3760 | |
| save | 50 | 123 | 910 | 3170 | 1 |
| command | 15 | 36 | 257 | 473 | 0 |
| find | 68 | 144 | 400 | 1290 | 2 |
| dispatch | 89 | 409 | 1240 | 1380 | 10 |
| restore | 105 | 262 | 555 | 784 | 0 |
| catch_up | 0 | 41 | 185 | 545 | 0 |
| play | 334 | 746 | 1660 | 1900 | 22 |
| rest | 9 | 21 | 54 | 231 | 0 |
| **in_burst: 45** | 1860 | 2630 | 3760 | 3760 | |
| save | 74 | 241 | 925 | 925 | 0 |
| command | 18 | 75 | 309 | 309 | 0 |
| find | 113 | 317 | 440 | 440 | 0 |
| dispatch | 364 | 1170 | 1380 | 1380 | 1 |
| restore | 167 | 425 | 751 | 751 | 0 |
| catch_up | 0 | 86 | 185 | 185 | 0 |
| play | 872 | 1640 | 1900 | 1900 | 4 |
| rest | 15 | 40 | 231 | 231 | 0 |

| The 99%, or else the figure | The must, on 1,000 | 9d6f7689 |
|---|--:|--:|
| F8-to-rerun, s: ordinary; at a fault; in the burst; in the first 10 s | 1.5; 3; 3; 3 | **1.54**; 2.96; **3.8**; **3.5** |
| Acknowledgement, s: the same | 0.3; 1; 1; 2 | 0.19; 0.79; 0.90; **2.4** |
| Finding a mark; a search; `status`, s | 0.3; 1; 1 | **0.40**; 0.12; 0.19 |
| The ledger takes changes, s | 30 | 5.2 |
| Rooms that left a slow disk or a recorder that stayed behind | 2% | 0 |
| A room's recording: CPU; memory; bytes against naive | 2%; 80 MB; 5% | 1.7%; 77 MB; 3.6% |
| Late steps after the first 10 s, with no control | 0.2% | **0.8%** |

| Cores, % | Games and driver | Services | Plays | Network and others | Taken by the host | Idle | Packets a second | Connections |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| With rooms, quiet | 40 | 4 | 0 | 8 | 1 | 48 | 192 | 124 |
| With rooms, in the first 10 s | 41 | 25 | 2 | 9 | 3 | 20 | 241 | 85 |
| Without rooms, quiet | 2 | 2 | 16 | 7 | 2 | 71 | 213 | 202 |
| The busiest gateway, quiet | 2 | 6 | 0 | 9 | 6 | 78 | 236 | 171 |

**What stands in the way.** Nothing in the middle is full. The slowest tenth is nearly all the burst, where 50 plays share the spare cores, so a press must cost less processor time: 0.89 s now, for a G of 0.63.
An ordinary press spends 0.7 s, of which 64 ms find it, 85 wait for split points from the room's core, and 99 restore. The limit allows about 90 ms for those three together.
Uplinks still logged 89 failures of recorders, where nine machines had faults. One re-run of 377 was placed beside its data.

## The hard cases at 93425447

**The question.** `limits.toml` has never run on the rebuilt fleet. Which phase do its presses wait in, when 30 s windows and heavy rooms share one-core machines? One computer has too few cores for its 400 rooms.

One run. G was 2.0 s in light rooms and 4.2 s in heavy ones. Every gate held but Tick, whose p99.9 was 1.56 ms in heavy rooms against 1.5.

| F8-to-rerun, s | Presses | Median | Last | Last saved | 0.3.0's median |
|---|--:|--:|--:|--:|--:|
| The first 10 s | 11 | 4.4 | 8.1 | 6.9 | 11.7 |
| Quiet, from 10 to 70 s | 66 | 3.0 | 13.4 | 3.3 | 6.5 |
| Ten times the presses | 208 | 5.7 | 26.0 | 5.0 | 17.8 |
| 150 presses in a second | 150 | 15.3 | 27.7 | 7.5 | 50 |
| A new build in every room | 7 | 5.0 | 6.7 | 6.3 | 40 |
| A third of the recorders down | 17 | 5.8 | 11.7 | 1.0 | 14.2 |

The slowest tenth waited in play (42 of 64) and in dispatch (22). A play beside four rooms gets about a third of a core, yet no window had more than four pieces, and heavy rooms' had one at the median.
Quiet machines with rooms were 36% idle, and played for 3%. 562 pieces were started again in 700 re-runs. So the next step is more pieces while the fleet is quiet, and cheaper split points.
In the first 10 s, uplinks took 25% of each core and 4% was idle.

## Heavy rooms and verdicts

**The questions.** With striped split points and more pieces, where does a heavy press wait now (`limits.toml`)? And how long does a confirmed pass take on 100 workers, 15 minutes into a session (`patch-loop.toml`)?

`limits.toml` at 9000da9f, one run. The hosts took 7% of these cores, against 2% in the run above, so the two differ by more than the code. It failed Tick and Recovers, and 20 rooms left a healthy recorder.

| F8-to-rerun, s | The must | Median | Last | Last saved |
|---|--:|--:|--:|--:|
| Quiet: heavy; drifting; light | 5.0; 2.9; 2.9 | 5.3; 2.3; 1.4 | 18.4; 4.4; 3.0 | 1.1 |
| Ten times the presses | 20 | 5.3 | 25.7 | 4.5 |
| 150 presses in a second | 30, saved in 3 | 14.9 | 30.1 | 8.3 |
| A new build in every room | Saved in 3 | 6.1 | 9.1 | 7.9 |
| A third of the recorders down | Saved in 3 | 4.4 | 10.6 | 2.4 |

Windows now had three pieces at the median. A heavy one's pieces took 6.0 s of processor time, for a G of 4.0.

`patch-loop.toml` at d5e4239d, one run, with marks about 30,500 steps in: S was 66 s and G 1.95 s. A confirmed pass took 7.2 s at the median and 9.2 at worst, of 11, where the must is 6.7. A differing patch took 2.9 and 6.5 s, of 15. No verdict was wrong.
It failed Tick, with a step priced at 1.94 ms. A first try gave nothing, since its machines were given back before it had ended.
