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

## A hash for a step that has no time

Copying marked quarters aside costs as much as hashing them, since both wait for memory. It was not built. Instead:

- What a marked step leaves over is finished just before the next, for up to 0.9 ms. So no idle time is needed.
- A stall of the machine used to spend the allowance. Now no block of 64 pages is charged more than 0.1 ms.

## Escapes by chance

Marks slow Brawl by 8.5% with cold caches and 13% with warm ones. The bound's looks gave 8.4% on average, but two in three saw 0% and one in twenty over 45%. So steps
of ordinary length escaped by chance. A step is now taken to be like the room's earlier ones, until its own looks say otherwise by two standard errors.

Five Brawls of 900 steps each, beside five of the other kind, while the median step took 5.6 ms:

| Estimate | Escapes | Estimated for a step, p90, ms |
|---|--:|--:|
| From the step's own looks | 70 | 1.2 |
| With the room's history, and without stalls | 31, of which 4 in steps under 14 ms | 0.9 |

The rest are real: a step of 15 ms has spent its allowance on marks.

## No mix with an open working set

Of Brawl's 1,200 pages a step, 60 are new to the last eight steps, and those steps wrote 1,700. An open working set would hash 7 MB and take 60 faults where marks
hash 3.8 MB and add 8.5%. By arithmetic the two are level for a step of 3 to 4 ms. The working set wins only for longer steps, so the mix was not built.

## Unused heap

The table of marks is read in full after each step. Its pages for a world's zeroes are now never written, so they are all the kernel's one page of zeroes, which stays in the cache.
With four times the heap, Brawl's reading of it went up from 0.06 to 0.10% of a core. An escape still scans the unused heap.

## Checking whole worlds

A pass over 40 MB takes 2 to 4 ms. At each checkpoint that would be 0.5% of a core, more than all the rest of a light room's recording. So the thread that copies
checkpoints checks one every 10 s, and less often in a larger world. That is 0.03%. A write that is missed, and whose quarter is rewritten before a check, still goes unseen.

## What did not help

Prefetching while copying pages to the uplink made that slower: 0.56% of a core against 0.40 to 0.47.
