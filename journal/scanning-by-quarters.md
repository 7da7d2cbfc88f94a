# Scanning by quarters

## The problem

Some rooms with scattered writes took over a point more of a core than others just like them. In those, most steps left their hash to the scanning thread,
which read whole pages where the tick thread reads [only the written quarters](quarter-pages.md).

Luck decided which. The timer that estimates what marks add looks at much the same times in each step. If a look happens to meet the game's one loop of stores,
marks are put at 0.45 ms, and with its margin that leaves the step no time to hash. Rooms of 4 ms of work were given shares from 3 to 13%, and those of 5 ms none.

## The options

Figures are per cent of a core, by `perf`, for the room and its uplink less the game's own code. They include the test server. Each is 30 s of a
42 MB room that scatters 70 kB a step, with old and new side by side on a shared computer.

| Vary the times of the looks | Old | New |
|---|--:|--:|
| 4 ms of work | 5.4, 5.4, 4.4 | 3.7, 3.7, 3.5 |
| 5 ms | 4.1, 4.2, 3.6 | 5.9, 3.7, 6.7 |

That only moved the bad luck, since even a fair estimate leaves a 5 ms step little time. It was not kept.

| Let the scanner use the sums (kept) | Old | New |
|---|--:|--:|
| Every step made to scan | 5.1, 3.9, 4.3, 5.0 | 4.3, 3.3, 3.5, 4.0 |
| 4 ms of work, as it falls | 5.8, 3.5, 4.5, 3.6, 2.9, 3.1, 5.5 | 4.7, 3.3, 3.5, 3.6, 3.1, 3.3, 4.1 |
| 7 ms, which seldom scans | 3.9, 3.4, 3.3 | 4.0, 3.2, 3.8 |
| Brawl, whose own code took 11 to 21 | 8.3, 3.9, 4.3, 6.9 | 6.3, 4.0, 4.5, 7.1 |

So a room that scans saves 0.7 to 1.0, and others nothing that shows. Brawl's working set has no quarters, so it still misses the target of 4.

## Why a late scanner does no harm

The tick thread never waits for a scanner, which may so be reading a page as the next step writes it. The scanner therefore writes only sums that are not trusted.
The tick thread trusts them if it accepts that block's result, and hashes whole pages of a block that a scanner is still in.

A test with random timing passed without that last rule, even under ThreadSanitizer. So another stops the scanner in the middle of a quarter, with `userfaultfd`.
