# The hash of a step that grows the world

## The problem

On a busy core, a step that grew its world by a few megabytes could go unhashed ([finding 41](audit.md)). Every 100 steps the audit's game
replaces an array with one that is 0.8 MB larger, and maps an arena. Beside five busy loops on its core, it lost a quarter to half of those steps' hashes.

## The causes

| Cause | Cure |
|---|---|
| Filling new memory is mostly page faults. A timer that runs out in one finds the game at its store, in a loop that is 75% marks. So a step whose marks added 0.5 ms or so was put at 1.8 ms and more, and escaped. That made the whole world stale | A look that finds the resume flag set was in a fault, and counts as no marks. Three looks in four were |
| Three looks can still all miss the faults | Code that has a fault every 25 µs needs ten looks, as ordinary code does |
| A working set took those faults for its own, and escaped after about 440 | Before it escapes, it asks the kernel how many new pages have been touched |
| Hashing an untouched arena took a fault for each page | A new page with no mark is hashed from one page of zeroes |
| Freeing the old array wipes it, so growing by 8 MB wrote 16 MB. That is past the 11 MB that is always finished, and had 0.9 ms | It has 1.2 ms, if the step before it was light |

## What was measured

Nine runs of 1,010 steps for each build, old and new side by side, each on a core with five busy loops. A run has ten steps that grow by 0.8 to 8 MB.
The machine's load was 40 to 130 on 32 cores, so only figures in one row compare.

| Unhashed steps, with | d517fa4 | New |
|---|--:|--:|
| All five, in an early form | 24 | 4 |
| All five, as kept | 54 | 0 |

A step that fills new memory, against its unrecorded twin. These are microseconds added, by the least of 40 runs and by their 20th percentile:

| Filled | d517fa4 | New |
|---|--:|--:|
| 8 MiB, by words | 361; 282 | 685; 526 |
| 8 MiB, by bytes | 396; 476 | 893; 1,106 |
| 32 MiB, by bytes | 425; 768 | 786; 739 |

## Wrong guesses, and what was not built

- With only the resume flag, 32 MiB by bytes added 3.4 ms, since an estimate from such mixed looks is slow to be sure. So a loop of stores escapes at 9 MiB.
- The early form went on looking every 100 µs. The looks' own cost then made a step escape now and then.
- Subtracting a fixed time for each fault was not tried. The same step took 3 to 6 µs for each fault, as the machine's load changed.
- Always finishing 24 MB would break the 2 ms on a slow machine.

## Still open

A step that writes over 11 MB, with what it frees, can still go unhashed on a core that is both slow and full. In one trace, 1.2 ms hashed only 9 of 16 MB.

## A race between scanners

A world over 96 MiB has several scanning threads. They shared out its blocks from wherever hashing had stopped, so a block could change hands between two scans.
A thread that was late with it could then overwrite the other's result, and a step would get a wrong hash. No run is known to have had one.
It was found by reading, and ThreadSanitizer confirmed it. A block now always goes to the same thread.
