# Tracing a press on real machines

**The question.** [On 500 machines](fleet-at-full-size.md) the burst took 2.3 s at the median, where its processor time needs about 1.3, and two guesses about the look-up were wrong.
Which calls does a press wait for, and what do the cores do meanwhile? Above 256 machines a first packet to a peer is dear, so 300 are the fewest that can say. The build notes the time of every call and connection, and some machines run `perf`.

One run of `fleet.toml --scale 0.3`, at 670a893e. F8-to-rerun took 0.87 s at the median and 3.56 at 99%, for a G of 0.645. It failed Tick and Recovers. The hosts took 5% of each core on average, 18% or more in a tenth of all seconds, and 46% in a hundredth.
A first try was lost, since the machines had no `nft`.

| A command, ms: median; 90% | Ordinary | In the burst |
|---|--:|--:|
| From its start to its end | 729; 1,158 | 2,030; 3,013 |
| Until it has found the mark | 81; 166 | 213; 609 |
| Of that, computing | 23; 28 | 24; 31 |
| Of that, waiting for its own core | 34; 95 | 156; 562 |
| Making a connection | 6; 33 | 21; 75 |
| Connections, counted | 14; 17 | 23; 26 |
| All its plays' processor time | 861; 942 | 860; 948 |
| A first play's opening, beside rooms | 295; 540 | 465; 807 |
| A later play's | 153; 263 | 244; 530 |
| A step beside rooms, which takes 2.15 alone | 4.0; 5.4 | 5.7; 9.0 |

**The look-up waits for its own core, and not for the network.** The driver runs commands at low priority beside rooms. Of the slowest hundredth, nearly all were on a machine whose host had just taken most of it.
A command takes 34 ms of processor time on one computer: a third is TLS, a third is the kernel, and no function has over 2 ms. Three of its connections were needless, since it asked for split points on another lane.
The rest now resume the first one's TLS session, which costs a client 0.21 ms in place of 0.69, and a server 0.21 in place of 0.28. We had [turned that down](finding-on-real-machines.md) as 4 ms of 96, but a starved command waits twenty times as long as it computes.

**In the burst, at most 207 of 291 machines played at once, while up to 205 offers waited in lines.** Those that played got 0.28 of a core, where 0.42 is spare, since they also packed presses, served fetches, or waited to open.
Each machine without rooms was probed about 45 times, and ran six commands. 42 machines got no play, though most of them were probed.
By `perf`, a press of the burst costs all machines about 1.1 s of processor time.

Of the 32 slowest ordinary re-runs, nine had a starved command, about nine got no split points in time, and several had all their plays wait for one holder.
One waited 5.3 s in a line that always seemed about to end, as older jobs kept going ahead of it.

These gained nothing in the simulation of plays: starting the next play just before the last one ends (6% slower in the burst), a lower or higher price of processor time, and two or five probes in a look.

## Five changes, each by itself

**The question.** The trace suggests five small changes, and the simulation of plays cannot judge them: it has no commands on the workers' cores, and no hosts that take time. What does each gain in a burst?
One run on 300 machines has sixteen bursts, and the build switches the five on and off between them, so that each is on in eight.

Times are in ms from a command's start, as means of eight bursts with the change off and on. One burst's median wavers by about 100.

| Change | Burst: median | 90% | Finding, median | Between bursts: median | A later play's opening | Verdict |
|---|--:|--:|--:|--:|--:|---|
| In a rush, recorders name workers by chance | 1,814; 1,756 | 2,563; 2,376 | 131; 136 | 804; 796 | 140; 130 | Kept |
| A point's keys are fetched with its deltas | 1,816; 1,754 | 2,502; 2,437 | 135; 132 | 811; 788 | 145; 126 | Kept |
| Workers at niceness 15 | 1,805; 1,765 | 2,481; 2,458 | 144; 124 | 828; 772 | 140; 130 | Not kept. It helps only commands that share a worker's core, and gives plays a third as much of a full one |
| Two plays at most | 1,714; 1,856 | 2,276; 2,663 | 140; 128 | 713; 886 | 142; 128 | Worse |
| Four first probes, and two in a look | 1,756; 1,814 | 2,477; 2,462 | 145; 123 | 739; 860 | 130; 140 | Worse |

We had expected fewer pieces to help a burst, since each costs about 100 ms of processor time. They do not: small pieces even out the machines.

**What stands in the way.** A burst needs 1.3 s of all spare cores, and an uneven deal and the openings' waits make that 1.8. Each press also rests on about nine machines, so more than half meet one that its host is starving.
A play can leave such a machine. A room, a command and the holder of the points cannot.

## The hard cases

**The question.** `limits.toml` last missed most of its musts on 100 machines, and saving has changed since. Where do heavy presses, the spike and a new build wait now? 100 are the fewest with several heavy rooms.

One run at f051a600, with this entry's kept changes but for TLS. It failed Tick, and Answered by one press of the spike.

| s: median; worst | The must, at 99% | 9000da9f | Now |
|---|--:|--:|--:|
| Quiet: heavy rooms | 5.0 | 5.3; 18.4 | 5.4; 19.9 |
| Rooms that drift | 3.0 | 2.3; 4.4 | 2.1; 3.5 |
| Reference rooms | 3.0 | 1.4; 3.0 | 1.3; 2.9 |
| Ten times the presses | 20 | | 4.9; 18.8 |
| The spike: saved; re-run | 3; 30 | 8.3; 30.1 at worst | 5.2; 33 at worst |
| A new build: saved | 3 | 7.9 at worst | 5.0 at worst |

**What stands in the way of heavy rooms.** The slowest waited 5 to 9 s for their shortcut, and got no points in time. Their room's one core is nearly full, and must pack and send 15 MB for the shortcut, and about 6 for each point.
Without a shortcut they would play up to two minutes of steps first. A later play fetches up to 31 MB, which takes 1 to 2 s beside rooms. So even with seven pieces a re-run takes 2.7 s or more.

## Before the full size

**The question.** The gateway's index is now on disk, recorders page sessions out, and a press goes first on a full core. Does `fleet.toml` still hold its gates on 100 machines, before 1,000 are borrowed?

At 7bb882db, which lacked the paging, every must for F8-to-rerun held: 0.69 s at the median and 2.18 at 99%, with 1.32 for ordinary presses, 2.70 at a fault, 2.37 in the burst and 2.19 in the first 10 s. Finding a mark took 0.26 s.
The hosts took only 1%, as in [the run](fleet-on-100-machines.md) that had 0.74 and 2.96. It failed Tick by a p99.9 of 522 µs, and Recovers by one press of 1.81 s. Eight rooms left a healthy recorder.
