# Figures of earlier commits

These stood in [the manual](../docs/performance.md), which explains the words, until later runs replaced them. The targets are those of their day.

## The fleet

`tickrec-load run bench/workloads/fleet.toml --operations-per-ms 562000`, [on each](../docs/internals/load-driver.md) one-core machine: four reference rooms a machine,
full disks, 50 older marks a machine, a burst, crashes, lost machines and a partition. Each column is one run with default settings.

Every re-run was exact, every saved mark was listed, and no step was unhashed. **Both runs failed the Recovers gate on a search, so their speeds meet no target.**
Its p99 went from 0.15 to 3.2 s on 1,000 machines, and from 136 to 177 ms on 100. On 1,000 the count of slow steps that was then the Tick gate failed too.

| | Target | 1,000 machines, f5045b1 | 100 machines, 74f0455 |
|---|--:|--:|--:|
| Presses; re-runs | | 3,425; 4,195 | 346; 511 |
| F8-to-rerun, p99 of all presses, s | 3 | **5.3** | **4.3** |
| Its median | | 1.33 | 1.31 |
| Ordinary presses, p99 | 1.5 | **2.2** | **1.9** |
| At a fault; in the burst; in the first 10 s | 4 | **5.0; 5.7; never** | **4.8; 5.1; 4.6** |
| Acknowledgement, p99, ms | 100 | **145** | **191** |
| At a fault; in the first 10 s | 1,000; 2,000 | **2,490; never** | 791; **2,980** |
| The burst, all answered, s | 2 | **2.8** | 1.2 |
| Presses saved in full, % | 99.9 | 99.94 | 100 |
| Three copies again, s | 60 | 46 | 23 |
| Unmarked moment restored, p99, s | | 8.1 | 5.2 |
| Added to a step, p99.9, µs | 500 | 420 | 358 |
| Steps with over 2 ms added; the worst, ms | | 158 of 35.8 million; 26 | 25 of 3.6 million; 12 |
| Late steps, the start included, % | | 0.96 | 0.45 |
| Recording CPU of a room, % | 2 | 1.3 | 1.4 |
| Recording memory of a room, MB | 60 | **84** | **60.1** |
| Bytes written, % of a world every 10 s | 5 | 3.2 | 3.4 |
| Idle share of a gateway's core, median, % | 67 | **61** | 81 |

Part 3 of [the Tick gate](../docs/internals/tick-gate.md) needs a run with unrecorded twins, which overloads these cores. In an earlier run on 100 machines it held narrowly:
574 slow steps against the control's 483, p = 0.003, where 0.001 fails.

## Heavy rooms

`playtest.toml` has rooms with scattered writes, and rooms that sweep through 100 MB. **No step was unhashed, and every press in a running room was saved in full.**

| | Target | Scattered, 100 machines | Sweep, 100 machines | Scattered, one computer | Sweep, one computer |
|---|--:|--:|--:|--:|--:|
| G, s | | 1.47 | 1.03 | 1.29 | 0.96 |
| F8-to-rerun of ordinary presses: p99; median, s | 2.4 to 2.6 | **6.6**; 2.9 | **7.3**; 3.8 | 2.25; 1.9 | 2.1; 1.8 |
| Added to a step, p99.9, ms | 1.5 | 1.27 | **1.65** | | |
| Recording CPU of a room, % | 4 | **6.3** | **7.0** | **5.8** | **6.3** |
| Late steps, % | | 12 | 4 | | |

On 100 one-core machines it is one run of 2442d4c with `--scale 0.1`, and every gate held. On one computer it is the worst of three of c51c684 with `--scale 0.03`.
**Two of those failed Recovers:** an acknowledgement's p99 went from 13 to 18 ms, and a search's from 17 to 23.

`capture-bench --fork` at 7733f80 plays each room on one core, without recorders. This is the worst of three runs, with the six side by side on one computer.
Brawl is the example on real physics and Lua. No step was unhashed.

| Room | Dearest step by its nature, µs (1,500); its control's | p99.9, µs | CPU, % | Fork and a whole-world hash: dearest step; CPU |
|---|--:|--:|--:|--:|
| Reference | 132; 149 | 310 | 0.6 | 5,199; 14.2 |
| 1,500 scattered pages a step | 967; 902 | **1,557** | 3.7 | 9,999; 13.8 |
| Four of those on a core | 1,096; 945 | 1,289 | 3.5 | |
| Brawl | **6,812**; 5,072 | **9,518** | **7.6** | 10,074; 16.7 |
| Brawl with four times the heap | **6,030**; 6,396 | **17,158** | **5.8** | 39,150; 31.6 |
| Four Brawls on a core | **5,237**; 7,577 | **8,101** | **5.5** | |

Brawl fails the Tick gate. Its own steps vary so much that its unrecorded control does too. Against a twin on the same core, its dearest step has **2,000 to 2,400** µs added.

## The reference run

`tickrec-load run bench/workloads/reference.toml` on one computer: 128 rooms, 12 full recorders and 2 marks a second for 240 s, over TLS. These are three
runs of 2fe50b2, taken in turn with the last release. Every gate held in those of 2fe50b2, without part 3 of Tick.
[Runs on a starved host](fleet.md#against-d517fa4) have missed these targets.

| | Target | The three runs | a95e6c1 |
|---|--:|--:|--:|
| F8-to-rerun, p99 of ordinary presses, s | 0.9 | 0.84, 0.89, 0.83 | 0.84 to 0.85 |
| In the first 10 s | 2 | 1.3, 1.5, 1.5 | 2.7 to 5.7 |
| Acknowledgement, p99, ms | 100 | 24, 23, 22 | 18 to 19 |
| Unmarked moment restored, p99, s | 2.5 | 2.0, 2.2, 2.2 | 2.1 to 2.2 |
| Added to a step, p99.9, µs | 500 | 203, 168, 175 | 163 to 187 |
| Steps with over 2 ms added, of 919,000 | | 0, 1, 0 | 0 to 6 |
| Late steps | | 1, 0, 2 | 71 to 467 |
| Recording CPU of a room, % | 2 | 0.9, 0.8, 0.9 | 0.8 |
| Recording memory of a room, MB | 60 | 50 in each | 97 to 98 |
| Bytes written, % of a world every 10 s | 5 | 4.2 in each | 4.1 to 4.2 |

Three [later runs of 100 s](timing-the-graft-and-the-ledger.md), of 192a823b, also kept every gate. These have today's targets, some of which are stricter.

| | Target | The three runs | ff0cc037 |
|---|--:|--:|--:|
| F8-to-rerun, p99 of ordinary presses, s | 0.5 | **1.09, 1.06, 1.09** | 1.04 to 1.15 |
| In the first 10 s | 1.5 | **2.8, 1.8, 1.8** | 1.7 to 4.9 |
| Acknowledgement, p99, ms | 100 | 94, 44, **120** | 22 to 162 |
| Its median | | 11 in each | 13 to 14 |
| Patched re-run, warm, p99, s | 1 | **1.64, 1.71, 1.70** | 8.9 to 9.1 |
| Added to a step, p99.9, µs | 500 | 251, 220, 225 | 179 to 234 |
| Recording CPU of a room, % | 0.8 | **1.14, 1.16, 1.22** | 0.83 to 0.95 |
| Recording memory of a room, MB | 60 | 50 in each | 48 to 49 |
| An edit on a quiet cluster, by `bench/ledger/edit.py`, p99, ms | 50 | 18, 17, 19 | |

## Without gateways, and overloaded

One run each on one-core machines. Every mark was listed, every re-run was exact, and the Recovers gate held.

| Workload | Machines | Result |
|---|--:|---|
| `control-plane.toml`, 4f52a55 | 100 | F8-to-rerun at p99 was 1.7 s with all gateways paused, and 1.7 s after the faults |
| The same, 8433709 | 300 | 1.6 s and 1.6 s |
| `mark-storm.toml`, 11ec31b: 50,000 marks in a minute, and every gateway restarted | 100 | All saved, and none copied needlessly. Acknowledgements took 25 ms at p99 before, and 29 after |
| The same marks on three times the machines and rooms, 0f78d93 | 300 | The same. 26 ms before and after |

| On one shared computer | |
|---|---|
| A gateway with a twentieth of a core hears 1,000 recorders again, after a pause of 70 s | 8 s |
| A gateway under 1,000 recorders, 4,000 rooms and 25 marks a second, all fakes | 8 to 10% of a core |
| After ten million releases, refusals and sessions: searches, heaps and a gateway's restart | At most 1.09 times a young cluster's |
| The same: a recorder's restart; resident memory | **1.19 times; up to 1.64 times** |
| A recorder's index, of its budget (target 0.2%) | **1.3%** |

## Other commands

`find` over ten minutes of the reference room takes 3.8 to 4.2 s on 16 cores, which is about a tenth of G (3f789f5).
These are from `bench/reruns/run` at e1b9bb7 on one computer, taken in turn with a95e6c1, whose figures are in brackets:

| Seconds, the worst of three | Reference | Brawl | Scattered writes | A 400 MB world | 8 hours | Ashfall |
|---|--:|--:|--:|--:|--:|--:|
| `rerun`, empty cache, one core | 0.73 (0.75) | 1.46 | 0.94 (1.71) | 1.12 (1.14) | 0.04 (0.04) | 0.41 (0.35) |
| `inspect` | 0.76 (0.75) | 1.43 | 0.93 (0.96) | 1.17 (1.26) | 0.06 (0.04) | 0.38 (0.37) |
| `history` | 0.77 (0.76) | 1.65 | 1.37 (2.24) | 1.14 (1.25) | 0.06 (0.05) | 0.35 (0.34) |
| `export`; `import` | 0.10; 0.04 | 0.08; 0.04 | 0.13; 0.05 | 0.53; 0.20 | 0.07; 0.04 | 0.08; 0.04 |

On a shared computer, `bench/web/run` shows any step of a 400 MB world in 2.1 s, and of an 8-hour session in 0.7.

| With 50,000 marks, by `bench/large/run` and `bench/recorder/run.py` on a shared computer | Seconds |
|---|--:|
| `marks`, a search, `show`, `edit` or `status` | 0.16 or less |
| `marks --limit 0`; `release --all`; `drain` | 3.3; 10; 22 to 106 |
| A recorder restarts, and has listed them | 5.2 |
| Repair, with two of five recorders destroyed (a95e6c1) | 38 |

| `bench/recorder/checkpoint_cost.py` on a shared computer: ms of processor time, the worst of three | Uplink | Three recorders | Re-run |
|---|--:|--:|--:|
| A reference room's first base | 160 | 134 | 49 |
| A scattered room's shortcut | 151 | 136 | 144 |

[No one stage](cost-of-a-checkpoint.md) is much of that.

One recorder core takes 5,400 rooms' whole streams (a95e6c1).
By `bench/rooms/run`, one core holds 14 reference rooms unrecorded, and 10 with their uplinks and three recorders. With 11, up to 0.29% of steps are late, where 0.2% is allowed.

## Peers

The target is to be twice as good as the best peer. These figures are of 0.1.0 or before. Bytes and logs were measured on a shared computer.

| Job | tickrec | Best peer | Twice as good? |
|---|--:|--:|---|
| Capture, CPU: reference; scattered writes | 0.6%; 3.7% | 14.2%; 13.8%, fork | Yes |
| Capture, CPU: Brawl | 7.6% | 16.7%, fork | **Not always:** 1.6 to 2.1 times in other runs |
| Bytes, against a checkpoint every 10 s | 87 kB/s | 329, `zstd --patch-from` | Yes |
| Bytes, against one every 30 s, as often as tickrec's | 87 kB/s | 153, `zstd --patch-from` | **No** |
| Reaching a marked moment | 0.07 s | 0.99, keyframes every 30 s | Yes |
| Reaching an unmarked moment | 1.06 s | 0.99, keyframes | **No** |
| Rooms' logs taken by one core | 4,798 to 7,771 | 1,753 to 2,351, NATS JetStream, which does not sync each write | Yes |

## The fleet of 0.1.0 and 0.2.0

`tickrec-load run bench/workloads/fleet.toml --operations-per-ms 562000`, [on each](../docs/internals/load-driver.md) one-core machine: four reference rooms a machine,
full disks, 50 older marks a machine, a burst, crashes, lost machines and a partition. Each column is one run with default settings, on different machines. **0.2.0 has not run on 1,000.**

In the run of 0.2.0 every gate held, without part 3 of Tick, and no step was unhashed. The run of 0.1.0 failed Tick and Recovers.
[An earlier run on 500](fleet-with-placed-reruns.md#500-machines), with busier hosts and gateways, **failed Tick and had a p99 of 7.3 s.** [One on 100](fleet-with-placed-reruns.md#the-full-fleet), with two starved machines, **failed Tick, had 6.9 s and left three steps unhashed.**

| | Target | 500 machines, 5cfa828a | 1,000 machines, f5045b1 of 0.1.0 |
|---|--:|--:|--:|
| Presses; re-runs | | 1,707; 4,049 | 3,425; 4,195 |
| F8-to-rerun, p99 of all presses, s | 2.5 | **4.75** | **5.3** |
| Its median | | 0.90 | 1.33 |
| Ordinary presses, p99 | 1.5 | **2.05** | **2.2** |
| At a fault; in the burst; in the first 10 s | 3 | **4.8; 5.6; 8.0** | **5.0; 5.7; never** |
| A mark a minute later, p99 | 1.5 | **2.4** | |
| A re-run's processor time; its time in one piece: medians, s | | 0.93; 1.19 | |
| Re-runs that were placed beside their room or a holder | 0 | **4** of 1,834 | |
| Acknowledgement, p99, ms | 100 | **307** | **145** |
| At a fault; in the first 10 s | 1,000; 2,000 | **2,020; 6,540** | **2,490; never** |
| The burst, all answered, s | 2 | **2.9** | **2.8** |
| Presses saved in full and in time, % | 99.9 | 100 | 99.94 |
| Three copies again, s | 60 | 21 | 46 |
| Patched re-run: median; p99, s | | 1.8; 6.1 | |
| Added to a step, p99.9, µs | 500 | 434 | 420 |
| Steps with over 2 ms added; the worst, ms | | 527 of 17.9 million; 48 | 158 of 35.8 million; 26 |
| Late steps, the start included, with no control, % | 0.2 | **1.3** | **0.96** |
| Recording CPU of a room, % | 2 | 1.6 | 1.3 |
| Recording memory of a room, MB | 60 | **78** | **84** |
| Bytes written, % of a world every 10 s | 5 | 3.4 | 3.2 |
| Idle share of a gateway's core, median, % | 67 | **60** | **61** |
| Part of a second that the host took: median; p99, % | | 1; 38 | Not measured |

G is 0.64 s here. So four pieces on idle cores need at least 0.16 s, and one piece beside four rooms about 1.5 s.

With `churn.toml` on 100 machines (62cb0d57), every press was saved and re-ran. Ordinary presses took 2.5 s at p99, and 3.3 s in the quiet minute. It failed Tick, and its disks were not quite full.

- Ordinary presses on the fleet: A command that is asked on a crowded machine takes seconds to find its mark. And a window whose split points are late plays in one piece
- The first 10 s, and acknowledgements just after: Every room sends its first checkpoint at once, which [fills a core](young-rooms.md). They [pause for a press](pausing-for-presses.md), but the press needs its own room's
- Gateways' idle share: It counts what their hosts and the tunnel take. And every machine's worker now [calls each gateway](fleet-with-placed-reruns.md#what-filled-the-gateways)
- The reference room's presses: The slowest take as long as a window in one piece, which is 0.7 s

## 0.3.0 against 0.2.0

These are medians of [three runs each](cost-of-the-fixes.md) on one computer, of [the reference run](#the-reference-run-of-020) cut to 70 s. Every gate held.

| | 0.2.0, f9183b62 | 0.3.0, 1ef247d5 |
|---|--:|--:|
| F8-to-rerun of ordinary presses: median; p99, s | 0.42; **0.86** | 0.40; **0.84** |
| A patch's verdict on the window alone: median; p99, s | 0.88; **1.04** | 0.86; **1.04** |
| Recording CPU of a room, % | **1.2** | **1.2** |
| Unmarked moment restored, the worst of about 38, s | 2.23 | 2.13 |

The two releases' ranges overlap in each.
0.3.0 also [confirms a patch that passes](../docs/patches.md#looking-before-the-window) by playing the session from step 0 on one core, unless you give `--from`. That is its largest cost.
These are medians of three runs of `bench/patch_loop/run`, with one core for a patch and 12 for a proof.

| Seconds, for marks at 1 and 15 minutes | 0.2.0, f9183b62 | 0.3.0, 164f8930 |
|---|--:|--:|
| A harmless patch, the reference room | 2.3; 2.3 | **10.3; 119** |
| A harmless patch, Ashfall | 0.9; 1.0 | **4.1; 45** |
| A patch that differs, the reference room | 2.4; 2.5 | 2.4; 2.5 |
| `prove` of Ashfall's fix, at 15 minutes | **24** | **67** |

## Small disks in 0.2.0

On one shared computer, `small-disks.toml` kept every gate, without part 3 of Tick. All 163 presses were saved, and rooms wrote 22% of a world every 10 s.

## Heavy rooms of 0.2.0

`playtest-30s.toml` has 30 s windows, rooms with scattered writes, and rooms that sweep through 100 MB. This is one run of a8a6b5c4 on 100 one-core machines, with `--scale 0.1`.
Every gate held, without part 3 of Tick. No step was unhashed, and every press in a running room was saved in full. Brackets hold [a run of ff0cc037](presses-on-100-machines.md), on other machines.

| | Target for heavy rooms | Scattered: 105 presses | Sweep: 10 | Light rooms: 132 |
|---|--:|--:|--:|--:|
| G, s | | 3.9 | 3.0 | 1.4 |
| F8-to-rerun of ordinary presses, p99, s | 5.8; 5.0 | **9.2** (11.7) | **12.5** (9.5) | 4.2 (4.9) |
| Its median | | 5.1 (6.5) | 5.0 (7.0) | 1.3 (2.5) |
| A mark a minute later, the worst of 6 and 10 | 5.8 | 4.7 | | 3.8 |
| Acknowledgement, p99, ms | 200 | **328** (820) | 144 | 229 (730) |
| Patched re-run, p99, s | 6.4 | **14** (76) | | 6.3 |
| Added to a step, p99.9, ms | 1.5 | 1.04 | 0.38 | 0.39 |
| Recording CPU of a room, % | 4 | **5.2** (5.4) | **5.1** (4.7) | 1.6 (1.2) |
| Late steps, % | | 6.6 | 0.7 | 0.5 |

Brawl is the example on real physics and Lua. `brawl.toml` with `--scale 0.25` has 17 rooms, 10 s windows and 29 ordinary presses.
These are [three runs](timing-the-release.md) of b266157f, on 18 cores of one computer whose other cores ran other benchmarks. **Each failed the Tick gate, so their speeds meet no target.** ff0cc037 failed it too.

| Brawl | Target | The three runs | ff0cc037 |
|---|--:|--:|--:|
| G, s | | 2.0, 1.6, 1.4 | 1.4 to 1.5 |
| F8-to-rerun, p99, s | 0.4 G + 0.7, with idle cores | **2.9, 2.7, 1.9** | 2.3 to 2.6 |
| Its median | | 1.6, 1.0, 1.1 | 1.9 to 2.1 |
| Acknowledgement, p99, ms | 200 | 101, 20, 20 | 22 to 33 |
| Recording CPU of a room, % | 4 | **9.5, 6.5, 6.9** | 7.8 |
| Unhashed steps, of 61,000 | 0 | **2**, 0, 0 | 0 |

`capture-bench --fork` plays each room on one core, without recorders, and the peer too. These are the worst of the three runs of b266157f, with the unrecorded control's in brackets, and fork's best. A lone room's p99.9 is also its worst step.

| Room | Dearest step by its nature, µs (target 1,500) | p99.9, µs | CPU, % | Fork and a whole-world hash: dearest step; CPU |
|---|--:|--:|--:|--:|
| Reference | 155 (124) | 326 (285) | 0.6 | 2,934; 8.2 |
| 1,500 scattered pages a step | 541 (544) | **2,291** (2,778) | 3.2 | 7,857; 8.8 |
| Four of those on a core | 540 (568) | 1,454 (2,830) | 3.4 | 7,977; 7.8 |
| A sweep of 330 pages a step | 355 (316) | **8,409** (1,092) | 1.5 | 3,908; 8.4 |
| Brawl | **3,753** (3,631) | **6,684** (9,453) | **4.6** | 7,892; 11.2 |
| Brawl with four times the heap | **3,368** (3,008) | **7,283** (11,746) | **4.4** | 44,717; 25.7 |

Brawl's own steps vary so much that its control fails too. Against a twin on the same core, its dearest step has 1,346 to **2,554** µs added. The larger heap then left **2** steps unhashed in one run.

## Large worlds and fast rooms in 0.2.0

These are single runs of the synthetic game on one shared computer, with 16 kB written a step. No step was unhashed. `bench/rooms/parts --rooms 2GB` plays such a room.

| World, MB | 40 | 400 | 1,000 | 2,000 | 3,000 | 4,200 |
|---|--:|--:|--:|--:|--:|--:|
| Added to a step, median of 600, µs | 95 | 120 | 131 | 126 | 126 | 157 |
| The worst | 241 | 274 | 246 | 1,568 | 257 | 791 |

Reading the table of marks takes 41 µs of that at most. The 2,000 MB room and its uplink take 3,083 MB. With scattered writes, a 400 MB room takes about **1,160**.
At 60 and at 128 steps a second, a reference room counts 90 and 110 µs added at p99.9.

## The reference run of 0.2.0

`tickrec-load run bench/workloads/reference.toml` on one computer: 128 rooms, 12 full recorders and 2 marks a second for 240 s, over TLS. These are three
runs of 5cfa828a, after one of ff0cc037. Every gate held, without part 3 of Tick, and all 501 presses of each run were saved in full. G is 0.63 to 0.66 s.

| | Target | The three runs | ff0cc037 |
|---|--:|--:|--:|
| F8-to-rerun, p99 of ordinary presses, s | 0.5 | **0.84 in each** | 0.92 |
| Its median | | 0.42, 0.40, 0.42 | 0.74 |
| In the first 10 s, the worst of 19 | 1.5 | **2.3, 1.8, 1.7** | 4.4 |
| A mark a minute later, the worst of 28 | 0.5 | **0.80, 0.74, 0.79** | |
| A re-run's processor time, median, s | | 0.87, 0.84, 0.88 | |
| Its time in one piece, median | | 0.72, 0.69, 0.72 | |
| Acknowledgement, p99, ms | 100 | 23, 19, 21 | 32 |
| Patched re-run, warm, p99, s | 1 | **1.07, 1.06, 1.13** | 9.1 |
| Unmarked moment restored, p99, s | 2.5 | 2.0, 1.8, 2.2 | 2.0 |
| Added to a step, p99.9, µs | 500 | 239, 247, 227 | 170 |
| The worst, ms | | 9.0, 1.3, 1.7 | 9.5 |
| Steps with over 2 ms added, of 918,000 | | 2, 0, 0 | 1 |
| Late steps | | 2, 0, 0 | 0 |
| Recording CPU of a room, % | 0.8 | **1.28, 1.24, 1.23** | 0.88 |
| Recording memory of a room, MB | 60 | 52 in each | 50 |
| Bytes written, % of a world every 10 s | 5 | 4.9 in each | 4.1 |
| Bytes sent, re-runs included, GB | | 8.4, 8.5, 8.5 | 15.4 |

## Verdicts of 0.2.0

| Patches with a ground truth | Right | Wrong | No answer | From the window alone |
|---|--:|--:|--:|--:|
| 200 everyday patches: `bench/verdicts`, set 1 | 200 | 0 | 0 | 155 |
| 76 more, to two other games | 75 | 0 | 1 | 50 |
| 10,114 of [`tests/generated`](generated-verdicts.md), of which 65 got a range that holds the true step | 9,920 | 0 | 194 | 4,853 of the last 7,120 |
| Proofs of set 1's 27 real fixes | 26 | 0 | 1 | |
| Proofs of its 510 patches that leave the bug | 474 | 0 | 36 | |
| Proofs of one fix that adds a field to Cube 2's server: `bench/cube2` | 2 | 0 | 0 | 1, after `rebase` |

## The misses of 0.2.0

| Miss | Cause |
|---|---|
| Heavy rooms' re-runs | They play in only one or two pieces, since each must [wait for a large checkpoint](waiting-for-a-shortcut.md) from a full core |
| The reference room's CPU | [The rescue log and split points](what-recording-came-to-cost.md) take 0.2% of a core |
| Heavy rooms' CPU, and Brawl's steps | Brawl changes 1,150 pages a step. Following and hashing them takes [3.0 to 3.9% of a core at best](working-set.md) |

## Dedicated servers in 0.2.0

`bench/servers/run` records Debian's OpenArena with nine changed lines, and Minetest with 22 and no SQLite. 16 real clients play for ten minutes. Each is one run of 77116abe on a shared computer, with no step unhashed.
Its load was 13 to 21 while recording. It was up to 80 for the plain runs and the proofs, which may flatter recording in the first two rows.

| | OpenArena | Minetest |
|---|--:|--:|
| Share of a core, without the uplink: plain; recorded | 11.5%; 8.8% | 19.1%; 23.8% |
| Processor ms in 33 ms, p99: plain; recorded | 8.9; 6.6 | 20.2; 34.5 |
| A recorded step, ms: p50; p99 | 2.7; 4.0 | 4.7; 26.8 |
| A packet's wait for its step, ms: p50; p99 | 17; 38 | 22; 33 |
| Added to a step, by the room's estimate, ms: p50; p99.9; worst | 0.45; 1.3; **2.3** | 0.72; 1.95; **3.6** |
| Steps with over 2 ms added | **1** of 18,271 | **15** of 18,637 |
| Stored in three copies, MB | 133 | 510 |
| A re-run; a one-line fix's verdict; its proof, s | 1.0; 5.3; 338, on 8 cores | 5.6; 92; 188, on 14 cores |

On one computer, [three five-minute runs](openarena-and-2-ms.md) of OpenArena at 5cf22b9c had no such step in 27,797. The worst had 1.98 ms added.
Three ten-minute runs of ca046e0e, beside a second match, had **104, 41 and 38**.

## Other commands in 0.2.0

| [Three runs](timing-the-release.md) of b266157f on one computer, beside other benchmarks | Target | The three runs | ff0cc037 |
|---|--:|--:|--:|
| `find` over ten minutes on 16 cores, by `bench/reruns/run`, s | 4.8, or G / 8 | 4.7, 4.4, 3.8 | 4.3 to 4.6 |
| An edit on a quiet cluster, by `bench/ledger/edit.py`, p99, ms | 50 | 25, 21, 20 | |
| Reference rooms on one core, with uplinks and three recorders, by `bench/rooms/run` | 11 | **10, 9, 9** | 9 to 11 |
| The same, unrecorded | | 14, 13, 13 | 13 to 14 |

`bench/sweep/run` sweeps an hour of 100 small rooms in 30 to 34 s on one computer ([three runs](sweeps.md#on-an-idle-machine) of 3deb9e5c). It finds exactly the planted incidents, also while workers are killed.
It uses **73 to 76%** of the cores (target 80), and multiplies F8-to-rerun's p99 by **1.4** (target 1.25).

A cold re-run of the reference room fetches 1.8 MB on one core, where it fetched 21 at 7b1a10a0. These are medians on four cores of a shared computer, with that commit's in brackets:

| Seconds, for a 10 s window | Reference | Drifting | Loads its map from a file |
|---|--:|--:|--:|
| Beside the recorders | 0.36 (0.67) | 0.43 (0.71) | 0.35 (0.66) |
| [From 80 ms away](distant-engineers.md) | 1.25 (2.23) | 1.48 (2.41) | 1.57 (2.32) |

## The fleet on the way to 0.4.0

`tickrec-load run bench/workloads/fleet.toml --scale F --operations-per-ms 562000`, [on each](../docs/internals/load-driver.md) one-core machine: four reference rooms a machine,
full disks, 50 older marks a machine, a burst, crashes, lost machines and a partition. The targets are for 1,000 machines, where [0.3.0 collapsed](where-time-goes-0.3.0.md) and this version is not measured.
Each column is one run with default settings. **Both failed Tick and Recovers, so they meet no target.** In the larger, one disk was only 98.5% filled at the start.
[The journal](fleet-at-full-size.md#the-third-run) says where the time goes.

| | Target | 100 machines, 7bb882db | 500 machines, 2361c78f |
|---|--:|--:|--:|
| G, s; the hosts' part of a core, % | | 0.64; 1 | 0.64; 2 to 4 |
| F8-to-rerun of all 346 or 1,707 presses: median; p99, s | ; 2.5 | 0.69; 2.2 | 0.80; **2.9** |
| Its p99: ordinary; at a fault; in the burst; in the first 10 s | 1.5; 3; 3; 3 | 1.3; 2.7; 2.4; 2.2 | **1.9; 3.3; 3.3; 4.6** |
| Acknowledgement: the same | 0.3; 1; 1; 2 | 0.21; **1.4**; 0.47; 1.0 | 0.295; **1.75**; 0.75; 1.9 |
| Finding a mark; a search; `status`: p99, s | 0.3; 1; 1 | 0.26; 0.11; 0.28 | **0.66**; 0.12; **1.4** |
| The ledger takes changes; three copies again, s | 30; 60 | 8.2; 22 | 6.2; 22 |
| Idle share of the busiest gateway's core, % | 50 | 82 | 75 |
| Rooms that left a healthy recorder; marks verified a second | 2%; 30 | 2%; no backlog | 0; 69 |
| A room's recording: CPU; memory; bytes against naive | 2%; 80 MB; 5% | 1.6%; 72 MB; 3.7% | 1.7%; 78 MB; 3.4% |
| Added to a step: p99.9, µs; the worst, ms; steps over 2 ms, in a million | 500 | **522**; 6.8; 10 | **778**; 28; 27 |
| Late steps after the first 10 s, with no control | 0.2% | **0.6%** | **1.7%** |

## Godot, before the second pass over a large build's loop

One run of `bench/servers/run godot --seconds 180` on eight cores, at a load of 40 to 70. A script's, a data file's and a C++ fix's verdicts took 11, 6 and 22 s, and their proofs 217, 126 and 63 s. A re-run took 2.4 s.
Brawl's dearest step had 1,385 to 1,403 µs added against its twin in three runs, for 5.2 to 5.4% of a core.
