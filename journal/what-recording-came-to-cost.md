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

## Not explained

Scattered rooms cost 2.9 to 5.5% here, by their presses, and 3.7 to 5.3 at ff0cc037 beside them. So most of their rise on the fleet did not show on one computer, and late steps could not be judged at this load.
The fleet's later runs also had a worker on each machine, and verified every mark, which recorders pay for.
