# What splitting a huge page costs

## The problem

An audit failed on one step of 5.5 ms in a 2 MB room. To see more such steps, we started rooms of 150 steps over and over, 80 at a time, on a
virtual machine whose host was busy. Each step also had 0.4 ms of arithmetic, about as long as the rest of it, as a measure of the host's stalls.

The rest of the steps passed 2 ms 39 times and the arithmetic 30 times. But 15 of the 39 were a room's first step, a hundred times their share. Gaps between
`perf`'s samples showed the tick thread in `smp_call_function_many_cond`, under a page fault: the first tracked write to a huge page splits it, and
that waits for every processor on which the process has lately run. Timing each phase found a second suspect. A third of the slow steps were
slow while waking the scanner or the protector.

## The options

Rooms of each kind took turns in one run of 30 s. Each cell is the slow first steps, and then the other slow steps.

| Room | Rooms of each kind | As it was | Threads look by their own timers (66d1467) | That, and all is split at the start |
|---|--:|--:|--:|--:|
| 2 MB, 128 scattered writes | 176 | 15, 27 | 12, 32 | 1, 29 |
| 40 MB, 313 scattered | 68 | 22, 16 | 25, 23 | 0, 10 |
| 40 MB, clustered | 86 | 0, 5 | 1, 2 | 0, 2 |

Timers took 35 to 65 µs off a step that would have woken a thread, and removed no slow ones. Perhaps the host only takes the wake-up as its moment to
do what it would have done anyway. They were removed (903c058).

Splitting at the start cured the first step. But a sudden rewrite of a 40 MB world then added 2.0 to 2.8 ms at p99, against 0.5 to 0.6 beside it. So only
worlds of up to four huge pages are split at the start (26c8295). **A larger world with scattered writes still risks its first step**, on such a host.

## The hole that this showed

The escape took its usual 0.6 ms in those rewrites, and the faults about 0.35. The other millisecond was the game's own: each of its 10,000 stores needs a
small page's table entry, where the control has 19 huge ones. That is paid whether or not the pages are tracked, and most when the room has been quiet and
the tables have left the caches. We had seen the 2.6 ms [before](private-world.md#the-escape), blamed the load, and cured it by splitting late.
But a room that has once scattered its writes is split all the same, and the benchmark had no such room. It now has `split-rewrite`.

A split room that has been quiet now escapes at the alarm's first ring (dd2f7a3). Three rooms of each kind, side by side on a shared machine:

| | Added at p99, ms | Steps over 2 ms, of 600 |
|---|--:|--:|
| Before | 2.2, 2.4, 1.7 | 11, 13, 1 |
| After | 1.8, 1.9, 1.7 | 3, 1, 1 |

On a quiet machine neither passed 1.2 ms, and the p99 went from 0.81, 1.00 and 1.02 to 0.76, 0.75 and 0.74. So the hole depends on the machine.

That is no cure, and a quiet split room now escapes from a burst of 32 to 170 pages that it used to track. Two things might cure it, and neither was built:

| Idea | Doubt |
|---|---|
| Let at most half of a 40 MB world be split, and scan the rest | Any room that writes all over its world in time would pay over 4% of a core |
| Make quiet parts huge again, with `MADV_COLLAPSE` | It copies 2 MiB under the address-space lock, for which a step would wait |
