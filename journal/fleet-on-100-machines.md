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
