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
