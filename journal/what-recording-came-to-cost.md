# Why recording came to cost more

## The problem

[On 100 machines](presses-on-100-machines.md), recording took more of a core than at ff0cc037: 1.6% for 1.2 in light rooms, 7.5 for 5.4 in scattered ones, and 8.6 for 4.7 in sweeps.
Those figures include the recorders' time. The ones below are single runs of `bench/rooms/parts`, which leaves that out, on pinned cores of a 32-core virtual machine at a load of 140 to 230.

## Light rooms: the rescue log

Four rooms on a core, two of them recorded, with one press in the minute:

| % of a core | ff0cc037 | Since |
|---|--:|--:|
| The rescue files' threads | | 0.13 |
| The tick thread, which wakes one of them | 0.18 | 0.22 |
| Packing, now with split points | 0.05 | 0.09 |
| The rest | 0.30 | 0.27 |
| Wake-ups a second | 17 | 53 |

Half of that thread's time is its waking. Nearly half of its write is ext4 noting the file's new time.
Writing every 100 ms would save about 0.1% by arithmetic. We left it, since a kill would then take three more steps, and those are the ones that explain it.

## Heavy rooms

| Change, alone | Before | After |
|---|--:|--:|
| One wake of that thread for a scanned step, where the scanner and the tick thread each woke it. Its share in a scattered room; in Brawl, % | 0.46; 0.43 | 0.28; 0.30 |
| Leave write marks only if page faults would cost less. A sweep with four times the usual arithmetic in a step: all recording, %; added to its median step, µs | 5.0; 481 | 3.7; 150 |
| Compress no lines for a chunk that was wholly rewritten. A sweep's packing, % | 1.99 | 1.91, so it was dropped |

A room left its marks for life once they had added 0.25 ms to two steps in a row. A sweep then took 120 page faults in each step. We first saw that by accident, with a profiler attached.
A profiler did not cause it again, and neither did a crowded core or steps 1.6 times as long. Steps four times as long did, at ff0cc037 too. Whether the fleet's sweeps met it is not known.

At first the new price held for every room. Four Brawls on a core then played about 730 of their first 4,800 steps with marks, to judge by their page faults, for 90 without it, and left 6 unhashed, for 2, at a load of 180. So it now holds only for sweeps.

## The Tick gate and fork

One run of `capture-bench --fork` at a9ac178c, before that narrowing, on cores that others shared at a load of about 135. Times are µs, and the control's are in brackets.

| | Part 1: least; beside a twin | Part 2: price | Part 3: slow steps | Part 4: p99.9 | Unhashed | CPU %; fork's |
|---|--:|--:|--:|--:|--:|--:|
| Reference | 124 (111) | 60 | 0 (0) | 393 (179) | 0 | 0.5; 4.5 |
| 1,500 scattered pages | 438 (349) | 750 | 0 (0) | 499 (554) | 0 | 1.7; 4.7 |
| Brawl | 1,724 (2,503); 2,176 | 532 | 111 (115) | 3,988 (3,956) | 1 | 2.8; 6.1 |
| Four Brawls | 3,415 (2,522); 2,008 | 2,064 | 698 (352) | 4,169 (2,251) | 10 | 4.3; 4.3 |
| 400 MB, now and then rewritten | 3,590 (810) | 4,847 | 90 (0) | 5,003 (1,255) | 93 | 11.8; 45.1 |

Beside twins, Brawl took 4.2% and fork 5.8. A world of 0.3 MB is cheaper with fork: 0.1% for 0.5. The eight other rooms that were run were 2.1 to 68 times cheaper than fork.

## Not explained

Scattered rooms cost 2.9 to 5.5% here, by their presses, and 3.7 to 5.3 at ff0cc037 beside them. So most of their rise on the fleet did not show on one computer, and late steps could not be judged at this load.
The fleet's later runs also had a worker on each machine, and verified every mark, which recorders pay for.
