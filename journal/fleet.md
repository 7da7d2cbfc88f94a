# The fleet on one-core machines

## The problem

Every figure had come from one 32-core computer, where a re-run borrows an idle core and a recorder never
competes with a room. `fleet.toml` gives each machine one core for four rooms, their uplinks and bots, a recorder
and any re-run. We took it up in three stages: pinned namespaces, 20 separate machines, then 100.

The separate machines were one-core virtual machines on shared hosts, with 2 ms between them, whose traffic went
through a tunnel on their own core. The game's speed on 48 of them ran from 512 to 654 operations a microsecond.

## Where a re-run runs

| Layout | Machines | Commit | F8-to-rerun, median | Worst | Presses |
|---|---|---|--:|--:|--:|
| Any core | One computer | 11c430a | 0.78 s | 2.17 s | 60 |
| Beside five rooms | 20 pinned namespaces, on a busy computer | 44589cb | 1.32 s | 5.85 s | 59 |
| Beside five rooms | 20 separate | c54ccb1 | 3.01 s | 10.2 s | 58 |
| **One machine in twenty has no rooms** | 20 separate | ea57b4f | 1.22 s | 3.53 s | 60 |
| The same | 100 separate | f95b07e | 1.19 s | 3.31 s | 286 |

The third row's game was 10% heavier than the last two's, as it was calibrated on another computer. That does not
explain it. On the one machine that we watched, five rooms took 35% of the core and only 36% was idle: the rest
was the tunnel, the kernel, the driver and recording. We had guessed that two thirds would be free, and the pinned
namespaces agreed with the guess.

So the driver keeps a twentieth of the machines for re-runs (9946a61), which puts 4.3 rooms on each of the others
where there were 4.1. A machine with a re-run under way passes the next one on (c512fbc), since two on one core each
take twice as long. This is a choice of layout, not a faster product.

It leaves the tail. At 100 machines, three ordinary presses of 286 took over 2 s. One came at 14 s and waited 1 s
for its acknowledgement. The other two played for over 2 s, as those that overflow onto a room's machine do, but we
did not log where they ran. The burst's 50 re-runs cannot fit on six machines, and took 2.7 s at the median.

Even on a free machine, playing took 980 ms at the median where the game needs 600. The same core meanwhile
receives, decrypts, checks and unpacks the world's 20 MB. We did not profile it there.

## The Tick gate

About one step in 3,000 took over 2 ms, against none of 718,393 unrecorded. Nearly all were blocked, with little
processor time. Tracing `sched_switch` showed the tick thread asleep in `do_wp_page`, and `sched_waking` showed
`kdamond` waking it: [a page lock](slow-steps.md#page-locks). On one core the holder then waits its turn
behind four other rooms, so a sleep of 0.1 ms becomes one of 3 to 80.

Leaving a small working set unprotected was tried there. Both ran at once for 170 s, on 40 machines each, with
`fleet.toml`'s rooms but no prefill and no faults:

| Written pages are | Over 2 ms, of 809,000 | Worst | Added, median and p99.9 | Recording CPU |
|---|--:|--:|--:|--:|
| **Protected again** (1e9282a) | 245 | 78 ms | 92 and 521 µs | 1.2% |
| Left open (9a266e2) | 29 | 56 ms | 226 and 1,020 µs | 1.6% |

Eight times fewer is still a failed gate, and the p99.9 doubles, so it stays out. We did not trace the 29. A page
that has not been written yet still faults once. A cure must take the lock out of the fault, or the fault out of the step.

## Why not 1,000 machines

The full run costs hundreds of core-hours, and was to wait until 100 machines were clean. They are not: the Tick gate
fails, for a reason that more machines would not change. What stands in for it is `many-recorders.toml`, with 1,000
real recorders on one computer.

## What the driver got wrong

| Symptom | Cause |
|---|---|
| A press took 1.3 s longer than its parts | Probably the driver, which deleted a destroyed recorder's 2 GB on its own loop. It now reports its lag |
| Three answers "saved the wrong window" | Fifty partitions stalled the loop for 7 s, and it judged an answer before it had read which step the bot saw |
| A burst of 500 took 10 s to answer, though no acknowledgement took over 90 ms | It sent one press in each turn of a loop that was busy starting re-runs |
| 6.4% of the naive bytes, where the kernels had written 3.2% | A total that fell was taken for a restart, and the recorder's prefill was counted again. The likely reason for the falls is that gateways' news differs in age |

The first run on 100 machines does not count: it was given 73 s for a prefill that takes up to 160.
