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

Three later changes are layout too. Beside five rooms a re-run took 2.4 to 4 s, beside four about 1.9, and alone 1.1. So the
driver gives it the least busy machine, and lets rooms and recorders go before it (0939f6a). On a gateway's machine it
played in 1.5 to 1.8 s, so those get none in a fleet of over 50 (50d7d5a).

## What the product gained

| Seen on one-core machines | Change |
|---|---|
| A hold queued behind 8 ms of compression at each of its turns, which was most of a slow acknowledgement | The shortcut is compressed after the answer (f1fd97b) |
| A re-run asked a gateway for that shortcut every 5 ms, so a burst flooded it | Holders answer when they have it (c215f8d) |
| A recorder that had come back empty was every room's first spare. After a partition it was sent fifteen bases at once, and holds waited 300 ms | Spares are scattered (abd7d8f) |
| When all rooms started, each asked all three gateways, gave up after 1 s, and sent its map to recorders that lacked it | A new room waits for a busy gateway (7e126b7, cf2cbed) |
| A hundred inventories a second took a tenth of a gateway's core, so a thousand would take it all | Over 300 recorders report every 2 or 3 s (c11ac6f) |

Every run on 100 machines that had its prefill, but for one that was traced throughout:

| Commit | F8-to-rerun: median, p99, s | Acknowledgement, p99, ms | Steps over 2 ms | Unrecorded | Note |
|---|--:|--:|--:|--:|---|
| f95b07e | 1.19, 2.37 | 168 | 1,120 | | A shared world |
| 0ed5362 | p99 1.95 | 234 | 24 | | With tracing built in |
| abd7d8f | 1.32, 2.04 | 129 | 33 | 9 | The same |
| 8c9c11c | 0.76, 1.48 | 21 | 3 | 0 | `perf` ran on six machines for 55 s |
| b7341d8 | 1.06, 1.47 | 69 | 9 | 6 | |

The last two have nearly the same code, and medians of 0.76 and 1.06 s. So the hosts decide more than any one change did, and
these runs cannot apportion the gain. At 8c9c11c the tail was one slow machine, which played in 1,050 ms where the other six took 620 to 680.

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

Eight times fewer is still a failed gate, and the p99.9 doubles, so it stayed out. The cure for the locks was
[a private world](private-world.md).

### The steps that are left

None is blocked. We traced the scheduler and the interrupts around eight steps of over 1.7 ms. In six, the virtual processor
stood still at some arbitrary place: in `clock_gettime`, in the game, after an interrupt, in a page fault, in the listing.
The guest did not count that as stolen time. In the other two, the kernel charged the tick thread for time that `kdamond` or a recorder had run
without preemption: one step was charged 2,380 µs and had the processor for about 330.

If that is all there is, slow steps should come in proportion to processor time, whatever the thread is doing. The game's
arithmetic is a test of that, since recording has no part in it (cedc919). At b7341d8:

| The tick threads' time in | Processor time, s | Over 2 ms too long | One in every |
|---|--:|--:|--:|
| Arithmetic, unrecorded | 7,563 | 582 | 13 s |
| Arithmetic, recorded | 7,572 | 706 | 11 s |
| The rest of the steps, unrecorded | 181 | 6 | 30 s |
| The rest of the steps, recorded | 417 | 9 | 46 s |

So a second of recording is no likelier to hold a slow step than a second of anything else. The arithmetic's rate is higher,
probably because 2 ms of work also doubles on a processor that merely runs slowly. The gate compares counts, though, and a
recorded step is about 65 µs longer. On these machines it can pass only by luck.

Two more things were considered and not built. A second clock, `perf`'s, would take out the two mischarged steps and not the six.
Listing and hashing on another thread might halve the 65 µs, and would report every hash late.

## A press in the first second

The busiest room's first press took 8 s to be answered at b7341d8, on 100 machines and on 20. In the first case 6.6 s passed before its hold began. We did
not trace that, but the base is compressed at a low priority, on a core that is making five worlds and receiving others' bases. Raising that priority for a
waiting press was at first not built, since it would take time from the scanners.

Sampling each thread then showed the core full for 10 s, with about 0.7 s of compression to do for five or six rooms. So a press now
hands the rest of its base to a thread of the uplink's own priority (966a1c6). These are the first 16 s on 20 machines, with 11 presses in the
first 10 s, alternately:

| | Before (e6642db) | After (04f4314) |
|---|--:|--:|
| Median acknowledgement, s | 3.4, 2.7, 3.1 | 4.0, 2.3, 2.7 |
| The worst | Over 10 in all three | Over 10, 6.6, 7.1 |
| Unhashed steps | 0 | 0 |

That is less than we hoped, and the medians do not differ. In one more run the first presses still waited 1.9 to 3.5 s for their base, and then 3.8 to 6 s for
their hold. The uplink gives way to the rooms, and has little of such a core whichever thread it uses.

## With Ashfall, twice

On 20 machines with Ashfall in an eighth of the rooms, b7341d8 had an F8-to-rerun p99 of 2.5 s, an acknowledgement p99 of 202 ms and 18 slow steps. The same run at e6642db,
on other hosts, had 7.1 s, 3,470 ms and 65. Each p99 is the worst of under 60 presses. Between them came two small fixes and a change to capture that leaves light steps alone, so we suspect the hosts: the
game's arithmetic stalled 162 times against 122, and 4.6% of steps were late against 2.8. The two were not run side by side, and the second had its threads' times sampled six times as it started.

## The baseline, three times

The baseline, 389ed7a, has taken turns with three newer commits on `reference.toml`, each time on another machine of the same kind. The last had Linux 6.18, and the others 7.3.

| Against | F8-to-rerun p99, s: baseline | Newer | Steps over 2 ms: baseline | Newer |
|---|--:|--:|--:|--:|
| b7341d8 | 5.53, 2.68, 5.45 | 1.09, 0.87, 0.85 | 160, 1, 0 | 1, 0, 0 |
| bc936d0 | 1.10, 2.33, 1.20 | 1.10, 0.88, 0.85 | 154, 0, 180 | 13, 0, 0 |
| 694b4c2 | 1.03, 0.94, 0.96 | 0.85, 0.85, 0.96 | 112, 1, 1 | 0, 0, 51 |

The baseline's median was 0.86 to 0.90 in all nine, and the newer commits' p99 0.85 to 1.10. So the gain at the median is about a sixth, and at p99 anything from none to sixfold.

Against bc936d0, the three runs with slow steps were those whose processors waited about 40 s for their host, where the others waited 3 to 16 s. The run of 694b4c2 with 51 waited 188 s,
and had 295 stalls in the game's arithmetic, against 22 and 30 in its other two. Those predict only 13 of the 51. The baseline's run with 112 waited under 3 s.

### Against d517fa4

Three more turns, each with its own driver. In the second, the processors waited 347 and 596 s for their host. In the others they waited under 2.

| | Baseline | d517fa4 |
|---|--:|--:|
| F8-to-rerun of ordinary presses: p99, s | 5.17, never, 1.25 | 0.83, 1.52, 0.84 |
| Its median | 0.87 in each | 0.74, 0.75, 0.74 |
| In the first 10 s, the worst | never, 5.8, never | 1.35, 2.22, 1.36 |
| Patched re-run, p99, s | 1.09, 1.38, 0.95 | 0.88, 1.42, 0.86 |
| Unmarked moment, p99, s | 3.9, 3.9, 3.5 | 1.9, 2.8, 2.0 |
| Steps with over 2 ms added | 102, 1,630, 0 | 0, 303, 0 |
| Unhashed steps | 0, 59, 17 | 0 |
| Late steps | 1,117, 1,620, 354 | 2, 3,059, 1 |
| Recording memory of a room, MB | 83 to 86 | 50 |

The game's own time is 0.64 s, so what tickrec adds to a median press fell from 0.23 s to 0.10. On a starved host both miss their targets.

## 1,000 machines

At a95e6c1 no press could be re-run there: [the gateways collapsed](overload.md). At f5045b1, with [look-ups on the recorders](directory.md), all were,
and [the page of earlier figures](earlier-figures.md#the-fleet) has the figures. Finding a mark took 72 ms at the median, which is what the simulation had said. Of the 183
answered presses that took over 3 s, 109 were in the burst, 49 in the first 10 s, 16 at a fault and 9 ordinary. We had expected the start to lead. At 100
machines the burst is 50 presses, and hides in the p99.

In one of three runs of `playtest.toml`, the drivers on two machines that only re-run stopped answering and never reported. We did not find out why.

## 100 machines, after the heavy rooms' work

One run of each, at 11ec31b and at 680f8ab. Between them, shortcuts were packed at a higher priority, and first bases sped up after 6 s.

| | 11ec31b | 680f8ab |
|---|--:|--:|
| fleet.toml: F8-to-rerun, p99 of all; of ordinary presses, s | 4.9; 2.1 | 4.4; 2.1 |
| Ordinary acknowledgements, p99, ms; the worst in the first 10 s | 441; 9,960 | 436; 7,870 |
| playtest.toml, median F8-to-rerun: scattered; sweeps, s | 3.2; 6.2 | 3.3 to 3.4; 3.8 to 4.9 (three runs) |
| Its unanswered presses | 0 | 1, 4, 2 |

At a73ec55 the scattered rooms' median was 5 to 5.5 s, with 20 to 336 steps unhashed. Only the sweeps gained from the last step. The Recovers gate's
"before" takes in the tail of the rooms' start in these workloads, so it is lenient here. It is not in `mark-storm.toml`, whose rooms are tiny.

`brawl.toml` on 20 such machines said nothing of the product. The driver gives each Brawl an unrecorded twin, so eight shared a core, every step was late, and two
thirds of the presses were shortened or unanswered. Its 167 re-runs were exact.

## After first bases paused for presses

One run each on 100 machines, before and after [the pauses](pausing-for-presses.md), [the uplink's own session](giving-way.md),
[the longer wait for a shortcut](waiting-for-a-shortcut.md) and [one live world](one-live-world.md). Those entries time the changes apart.

| | 680f8ab | After |
|---|--:|--:|
| fleet.toml: p99 of all presses; of the first 10 s, s | 4.4; 11.2 | 4.3; 4.6 |
| Its acknowledgements: ordinary; at a fault; in the first 10 s, ms | 436; 1,620; 7,870 | 191; 791; 2,980 |
| playtest.toml, scattered: ordinary p99; patched p99, s | 12.0; 9.6 | 6.6; 4.4 |
| Sweeps, the same | 6.8; 6.7 | 7.3; 5.6 |
| Its unanswered presses; late steps | 4; 23,797 | 0; 14,545 |

The playtest's "before" is the worst of three runs. The p99 of all presses did not move, since the burst and the faults set it.

The fleet run failed Recovers, with a search at 177 ms for 136. On one computer, two of three playtests failed it by 4 and 6 ms. Each of those p99s is the worst of
at most about seventy samples, so chance may be the cause. That was not shown, the gate was left as it is, and no run was repeated.

## Why 1,000 machines came late

The full run costs hundreds of core-hours, and was to wait until 100 machines were clean. The Tick gate has failed in every run
there, if only by 9 to 6, and to repeat a run until it passed would prove nothing. What stands in for it is `many-recorders.toml`, with
1,000 real recorders on one computer. Nothing has shown what 1,000 machines' connections and 4,000 rooms starting at once do to three one-core gateways.

## What the driver got wrong

| Symptom | Cause |
|---|---|
| A press took 1.3 s longer than its parts | Probably the driver, which deleted a destroyed recorder's 2 GB on its own loop. It now reports its lag |
| Three answers "saved the wrong window" | Fifty partitions stalled the loop for 7 s, and it judged an answer before it had read which step the bot saw |
| A burst of 500 took 10 s to answer, though no acknowledgement took over 90 ms | It sent one press in each turn of a loop that was busy starting re-runs |
| 6.4% of the naive bytes, where the kernels had written 3.2% | A total that fell was taken for a restart, and the recorder's prefill was counted again. The likely reason for the falls is that gateways' news differs in age |

The first run on 100 machines does not count: it was given 73 s for a prefill that takes up to 160.
