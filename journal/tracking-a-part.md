# Tracking part of a world

## The problem

A room was tracked whole or not at all. The rooms of `faults.toml` write 313 scattered pages a step, which is twice what
fits beside the cost of an escape, so all 24 read 40 MB after every step. That [slowed Ashfall's steps beside
them](slow-steps.md#other-rooms-scans): 24 to 77 of 43,000 took over 2 ms longer in each run.

A test showed the same gap from the other side. On a machine with slower faults or fewer huge pages, 100 writes a step did not fit
either. The room took any step of up to 160 for light, so it resumed and escaped for ever.

## The options

| Option | Result |
|---|---|
| Track all, with 0.4 ms more allowance (c54ccb1) | Built earlier, and taken out: 0.8 ms in every step left too little margin |
| Scan with non-temporal prefetches, or with pauses | Tried earlier. No help |
| Protection keys, which one instruction lifts | On paper: each fault would be a signal and a change of mapping, and a system call that writes the world would fail |
| The accessed bits, through `clear_refs` and `smaps` | On paper: they are reported by mapping, so it would take thousands, and reads would count |
| **Track the first part, and scan the rest** (8cb5d20) | A smaller part has fewer faults and a cheaper escape, so it fits the same 1.2 ms |

The rooms of `faults.toml` now track about two thirds. These are its first 45 s without faults, alternately, on one 32-core machine:

| | Scanning (38d55a2) | Tracking a part (8cb5d20) |
|---|--:|--:|
| Ashfall's steps over 2 ms, of 10,700 | 20, 36, 25 | 24, 1, 1 |
| Its p99, µs | 1,330, 1,460, 1,440 | 1,110, 953, 754 |
| The 24 rooms' own, of 32,000 | 0, 19, 2 | 58, 2, 1 |
| Their median, µs | 62, 100, 80 | 531, 501, 460 |
| The processors waited for their host, s | 1, 194, 49 | 130, 12, 6 |
| CPU of a room of 250 pages in `capture-bench`, % | 8.7, 8.7, 7.0 | 5.4, 5.2, 4.6 |

So it is a trade, and the two kinds did not meet equally busy hosts. On a calm one it has a tenth of the slow steps. On one that stalls, a step that is 0.4 ms longer meets
more stalls, and it did worse. We kept it for the calm case and for the CPU. Three whole runs at e6642db had 5, 19 and 20 slow steps,
where their controls had 26, 0 and 0. That is fewer, and not none. In [one audit](audit.md#the-slow-steps) such rooms had nine of the eleven slow steps, eight of them on one
machine, and in the one before it none.

## What was wrong at first

| Fault | Found by | Fixed in |
|---|---|---|
| A room resumed while its huge pages were still being split, and so escaped about five times as it started | The p99.9 above | e6642db |
| After one light step it widened to the whole world, and escaped in the next, without ever backing off: 142 escapes in 1,000 steps, for 10 before | Review | 04f4314 |
| Writes that crowd the start of a world passed for scattered: 52 escapes in 1,000, for 1 | Review | 04f4314 |
| A room that sweeps 244 pages a step was tracked in part, and its p99 went from 0.3 to 1.2 ms. The benchmark's sweeps 330 | The audit | 2618b84 |
| Four tests held only with fast faults and huge pages | CI, and then runs with neither | 8cb5d20, a15b124 |

The review also ran 310,000 random steps, with 10,800 escapes and the protecting thread delayed by up to 30 ms, and met no wrong hash.

A world too large to track whole, with 150 clustered writes a step, used to stay tracked and now scans its first 40 MiB too. That is the price of the margin.
