# Sending a recipe in place of a first base

## The problem

About 3% of the fleet's presses come in its first 10 s, so they alone decide the p99. Each room then sent 20 MB to three machines, through a tunnel that costs 7 ns a byte at each end.
On 100 and on 1,000 machines some of those presses never ended. [An earlier entry](pausing-for-presses.md) had rejected recipes, since a mark would be lost if set-up differed elsewhere.

## The roofline

One core of a shared Xeon, for the reference world of 40 MB:

| Part | ms |
|---|--:|
| Finding a memory file's pages; freeing them | 27; 8 |
| Starting the sandbox, and the game's set-up | about 35 |
| zstd at level 1, which gives 20.3 MB | 71 |
| SHA-256 of that | 16 |
| Loopback and a synced write, from the earlier rooflines | 22 |
| **All, on a holder that lacks the map** | **about 180** |
| Receiving the same through the tunnel: 140, and then the hash and the write | about 170 |

**So making a base is no cheaper for its holder than receiving it.** That was our wrong guess. The gain is elsewhere: the room's core is spared 420 ms, and making has a priority, where the tunnel
has none. With 0.4 of a core, a press's limit is about 0.45 s, once its room has packed its own base.

A cheaper codec does not pay. Levels -1, -7 and -20 took 66, 51 and 33 ms, for 20.3, 24.6 and 25.9 MB, and keys of step 0 stay in every later base.

## Options

| Option | Outcome |
|---|---|
| Acknowledge on the recipe alone | Rejected: it breaks rule 8 |
| **The room names keys by SHA-256, and the holder makes those that it lacks** | Chosen. A hold is unchanged, a map is packed once for each recorder, and another zstd only costs time |
| Store a base's piece without its objects | Rejected: the room would have to pack it, and another zstd could never make it whole |
| **Store a `RECIPE` piece with step 0's hash, and make the base for its first reader** | Chosen. Older commands and gateways see an ordinary base |
| A sandboxed child of the recorder, in place of a worker | Simpler, but a recorder's machine would run rooms' code that its operator never allowed |
| Every first base waits 30 s for a press | Rejected by arithmetic: 3% of ordinary presses would then need a base made, and their p99 must be 300 ms |
| **It waits only where most rooms end young** | Chosen. Each recorder counts for itself. At first the count never aged, so a crowd that followed a batch of short rooms would have waited, and then sent all its bases at once |
| Trust a build once its recipe has worked | Rejected: a room that differs by its config would lose its history with no fault at all |
| All three try every recipe | It costs 240 ms a room. One tries the session's, and the others only the build's |

## What it gains

On 100 real one-core machines, with only the first of these commits, the nine presses of the first 10 s were all answered: in 1.7 s at the median and 3.5 at worst, where the must is 2.

The rest is from a shared computer at a load of 50 to 65, so it is rough. Eight one-core machines had 32 rooms, and 14 presses in the first 10 s, which is twelve times the fleet's rate. A process on each core burnt
7 ns for each byte that its machine sent or took. That slows the core as the tunnel does, but holds no byte up, so it flatters sending.

| Acknowledgement; F8-to-rerun, s: median and worst | | MB between machines in 10 s |
|---|--:|--:|
| 0.3.0 | 0.17, 1.1; 1.4, 3.9 | 895 |
| The same again | 0.20, 1.2; 2.0, 3.2 | 876 |
| Recipes, with the worker at niceness 19 | 0.53, 2.2; 1.7, 4.1 | 257 |
| And the worker at 10, getting ready while the room packs | 0.02, 1.7; 1.1, 2.6 | 144 |

**At niceness 19 a worker on a full core took a second just to hear that it was awaited.** It now stays at 10, which costs a step 0.14 ms of waiting ([scheduler.md](scheduler.md)), and rises to 2 for a press.
The last row still had 5 for that. Its two changes were not timed apart. The worst presses are those at time 0, when every core is making its own rooms' worlds.

Later, with every change and at a load of 33 to 53, in turn:

| The same cells | 0.3.0 | Now |
|---|--:|--:|
| First run | 0.12, 1.1; 1.2, 3.1 | 0.02, 1.2; 1.1, 2.6 |
| Second | 0.10, 1.2; 2.0, 3.6 | 0.02, 1.2; 1.0, 2.6 |
| Rooms that drift | 0.06, 0.8; 1.8, 3.5 | 0.37, 1.6; 1.4, 2.8 |
| MB between machines in 10 s | 840 to 900 | about 120 |

So the worst acknowledgement is no better here, and in the one drifting run it was worse. The re-runs also had a new scheduler.

A room that lives 5 s, in ms of processor time. The unrecorded room took 95 to 120 of those, and the same run varied by a fifth.

| | Room and uplink | Workers | Recorders | Stored |
|---|--:|--:|--:|--:|
| 0.3.0, on a map that the recorders have | 364 to 404 | | 56 to 61 | 15.5 MB |
| Only a recipe is stored | 468 | 108 | 21 | 26 kB |
| And the room does not pack its base | 256 | 109 | 17 | 26 kB |
| And the worker uses a world's memory again | 245 | 79 | 20 | 26 kB |

**The aim of 40 such rooms a second on 12 cores is missed.** With the last row, 25 a second on ten shared cores collapsed: 4 of 42 presses were saved, and a room cost 480 ms.
The likely cause, from the logs' counts, is a loop. The first 125 rooms all pack, since no recorder has yet seen one end. Recorders then answer late, a room whose streams do not flow packs and goes to the disk, and so they stay late.
[A later entry](short-rooms.md) breaks it. Of a quiet room's cost, what is left is the rescue file of the first world (about 55 ms), the room's own copy of it (35), and the trial.

## The pauses stay

The same eight machines, with rooms that load for 0.4 s from a file, and so send their bases. There were six presses, in one run each.

| | Acknowledgement, s: median, worst | F8-to-rerun |
|---|--:|--:|
| 0.3.0, at a load of 85 | 1.3, 2.3 | 5.9, 6.5 |
| As it is | 0.84, 1.9 | 3.2, 5.6 |
| No press lock, recorders' pauses or paused packing | 1.6, 6.2 | 4.2, 10.4 |
| Nor the pacer's rests, at a load of 85 | 3.0, 6.2 | 5.4, 9.6 |

Rooms with recipes gain from them too, since a holder's own rooms stop packing: without them the first table's last row was 0.23, 1.8; 1.2, 3.2. So the pauses stay. The rests' own worth is only likely, and they stay too.

## A lost machine

The log no longer waits behind the base. `FirstBase.ALostMachineTakesNoMoreHistoryThanIfItWereSent` kills a room's uplink at four ages, with a game that repeats and one that does not, and finds at least as many
steps on each recorder as when the base is sent. What it cannot show is a game that repeats in its trial and not later. That loses an unmarked short session, and never a mark.
