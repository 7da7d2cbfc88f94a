# Small leaves without a new hash, and fewer escapes

## The problem

With [write marks](write-marks.md), a room that writes 70 kB in scattered places still hashed 4.3 MB a step. On one-core machines that ran out of its
allowance, and a busy core had no idle time for the rest. Brawl lost hashes in another way: its steps escaped from their marks, and each escape needs a scan.

## Quarters

Small leaves had been turned down, as a second hash format for ever. But XXH3 adds up each KiB by itself, and only then mixes the four sums of a page.
A room that keeps those sums need read only the quarters that were marked, and gets the same hash. They take a sixteenth of the world's memory,
so a room starts keeping them only once a step would have been spared 512 KiB.

For 1,094 scattered records in 42 MB, after 25 ms of sleep, on a busy machine:

| Way | Median, µs | p90 |
|---|--:|--:|
| Whole pages, as before | 606 | 825 |
| Quarters | 241 | 331 |
| Quarters, with the sums in huge pages (kept) | 195 | 268 |
| The same bytes, already in the cache | 135 | 190 |
| Only reading those quarters and sums, without prefetching | 371 | 440 |

A first trial, which prefetched to the second-level cache, gained only a quarter. Smaller parts would not help: their sums would cost as much to read as they save.
Brawl gains little, since it marks 3,750 of the 4,800 quarters of its 1,200 pages.

Later, [scanning threads came to use the sums too](scanning-by-quarters.md).

## A hash for a step that has no time

Copying marked quarters aside costs as much as hashing them, since both wait for memory. It was not built. Instead:

- What a marked step leaves over is finished just before the next, for up to 0.9 ms. So no idle time is needed.
- A stall of the machine used to spend the allowance. Now no block of 64 pages is charged more than 0.1 ms.

## Escapes by chance

Marks slow Brawl by 8.5% with cold caches, and by 12 or 13% with warm ones or on a shared core. The bound's looks gave 8.4% on average, but two in three saw 0% and one in twenty over 45%. So steps
of ordinary length escaped by chance. A step is now taken to be like the room's earlier ones, until its own looks say otherwise by two standard errors.

Five Brawls of 900 steps each, beside five of the other kind, while the median step took 5.6 ms:

| Estimate | Escapes | Estimated for a step, p90, ms |
|---|--:|--:|
| From the step's own looks | 70 | 1.2 |
| With the room's history, and without stalls | 31, of which 4 in steps under 14 ms | 0.9 |

The rest are real: a step of 15 ms has spent its allowance on marks.

With no idle time, one escape then cost up to twenty hashes, since each step started again at the first page and spent its allowance on the hot ones. Hashing now goes
on from where it stopped. With four Brawls on a core that they all but filled, 16, 40, 148 and 439 of 3,600 steps were unhashed before that, and 0, 3, 23 and 31 after.
The machine's speed differed between the runs, to the advantage of the later ones.

## No mix with an open working set

Of Brawl's 1,200 pages a step, 60 are new to the last eight steps, and those steps wrote 1,700. An open working set would hash 7 MB and take 60 faults where marks
hash 3.8 MB and add 8.5%. By arithmetic the two are level for a step of 3 to 4 ms. The working set wins only for longer steps, so the mix was not built. [Later it was](working-set.md).

## Unused heap

The table of marks is read in full after each step. Its pages for a world's zeroes are now never written, so they are all the kernel's one page of zeroes, which stays in the cache.
With four times the heap, Brawl's reading of it went up from 0.06 to 0.10% of a core. An escape still scans the unused heap.

## Checking whole worlds

A pass over 40 MB takes 2 to 4 ms. At each checkpoint that would be 0.5% of a core, more than all the rest of a light room's recording. So the thread that copies
checkpoints checks one every 10 s, and less often in a larger world. That is 0.03%. A write that is missed, and whose quarter is rewritten before a check, still goes unseen.

## All together

`capture-bench` at b976272 and 6eadec4, side by side, three runs. The machine had two to six times as much work as cores. Brawl's unrecorded control was itself
5 to 13 ms over at p99.9 and its CPU varied by several points, so only Brawl's unhashed steps say much.

| Scenario | Unhashed before | After | CPU before, % | After | p99.9 before, worst, µs | After |
|---|--:|--:|--:|--:|--:|--:|
| `reference` | 0, 0, 0 | 0, 0, 0 | 0.5, 0.6, 0.4 | 0.4, 0.5, 0.4 | 592 | 389 |
| `scattered-1500` | 1, 11, 0 | 0, 0, 0 | 3.9, 5.3, 3.4 | 2.5, 3.0, 2.6 | 1,570 | 1,214 |
| `4x-scattered-1500` | 4, 0, 1 | 0, 0, 0 | 3.9, 4.4, 3.6 | 2.6, 2.5, 2.6 | 1,524 | 1,403 |
| `brawl`, of 900 | 4, 14, 99 | 2, 3, 6 | 6.2, 7.1, 4.4 | 6.2, 3.8, 3.9 | | |
| `brawl-unused-heap`, of 900 | 15, 40, 38 | 0, 3, 6 | 9.0, 4.3, 5.5 | 9.0, 6.2, 4.8 | | |
| `4x-brawl`, of 3,600 | 87, 910, 167 | 0, 20, 31 | 6.5, 10.9, 5.7 | 5.5, 2.7, 7.3 | | |

Brawl still misses. By a profile, its CPU is about 1.5% marks, 1.4% hashing at the speed of memory, 1.3% checkpoints and 0.3% the log. A step of about 14 ms or more
must escape to keep the 2 ms, and its scan of 2 to 4 ms or more fits only in idle time. So on a slow and full core, one promise or the other gives way.

## What did not help

Prefetching while copying pages to the uplink made that slower: 0.56% of a core against 0.40 to 0.47.
