# A press in a room's first seconds, on one core

## The problem

In `fleet.toml` about 100 of 3,400 presses fall in the first 10 s, so they alone decide the p99 of all presses. On 100 one-core machines
their median was 4.7 s, and some were never answered. [first-bases.md](first-bases.md) has the earlier work, on 32 cores.

Sampling a machine with five rooms showed its core full for 9 s, and for the first three it was 80 to 90% system time. On these virtual
machines memory that the host must find costs 1.3 to 3.1 ms a MB, against 0.5 for memory that it has already. Each room touched 160 MB:
its world, a copy in shared memory, the uplink's mirror of that, the compressed base, and the same again in the spool.

## The roofline

| For each machine, with 4.3 rooms | Seconds of its core |
|---|--:|
| Making the worlds, and their first copies | 0.8 |
| zstd and SHA-256, at 85 ms a room | 0.4 |
| Sending and taking 105 MB through the tunnel. With perfect sharing of maps it would be 77 | 2.3 |

The games take 40% of the core from the first second on, and the host about 10%, so that work cannot end before about 6 s. A press that had its machine
and its three recorders to itself would need about 1.5 s for its answer, and one at time 0 waits another second for its room to exist.

## What was tried

All on 100 one-core machines: `fleet.toml`'s rooms for 14 s, with twice its presses and no prefill, in turn on the same machines. Each cell is the
F8-to-rerun of the first 10 s, as median and worst, in seconds. The three seeds have 30, 12 and 16 such presses.

| | Seed 21 | Seed 22 | Seed 23 | Memory of a room |
|---|--:|--:|--:|--:|
| Before | 7.2, never | 3.6, 7.1 | 1.4, 9.6 | 89 MB |
| **The mirror keeps only what no base shows** (c402be6) | 4.1, never | 2.4, 4.3 | 1.1, 6.8 | 50 MB |
| **And other rooms stand aside for a press** (863729d) | 3.0, never | 2.1, 6.8 | 1.3, 8.1 | 50 MB |
| The same, later, with write marks | | | 1.6, 8.1 | |
| And a press always sends 2 MB a turn | 2.9, 8.7 | | 1.3, 6.8 | |
| And unpressed bases slow to 3.5 MB/s, from 10 | 3.3, 7.9 | | 1.8, 4.9 | |
| And to 1.2 MB/s | 2.1, 7.2 | | 1.4, 6.4 | |

The mirror is a clear gain. Standing aside helped the medians of two seeds and not the third, and did nothing for the worst, so its worth is only likely. The last
three rows were scratch builds, and stayed out. Long turns are within the noise. At 1.2 MB/s the start's late steps halved, but the presses of the next seconds
then met rooms without a base, and took up to 3.7 s where they had taken 1.5. It would also leave a room's history without a copy for 20 s.

## The mirror

It kept the whole world only to know what a page held before it changed. The base in the spool knows that too. So the mirror now reads the first world where the
room left it, lets go of every page that a stored base shows, and notes when a page comes back. A chunk of a checkpoint is the base's chunk with the mirror's pages
over it, and is checked against its hash. If that base has been shed, the check fails, and the mirror asks the room for every page again.

## Pausing wherever a press passes

Standing aside cleared only the pressed room's own machine, and only of uploads. Its three recorders still took twelve bases each, on machines that sent twelve more. So three things changed.

1. **A recorder pauses first bases** while it takes a press's bytes or serves a new mark's re-run. It tells their senders in its replies, and the rooms of its own machine through their lock.
2. **A pause stops compression too,** and an unpressed turn is 512 KiB at most, so a press finds little ahead of it.
3. **Unpressed bases may slow to 4 MB/s.** At 10, four rooms still filled a core, so their rests did nothing.

These are 20 one-core machines made of one shared computer, with 72 rooms and a relay that spends 5 ns on each byte at each end, like the fleet's tunnel. Cells are the worst
acknowledgement and the worst F8-to-rerun of the first 10 s, in seconds. The load average was 40 for the first column, and 77 to 250 for the rest, so those say little.

| | Seed 21 | Seed 21 again | Seed 22 | Seed 23 |
|---|--:|--:|--:|--:|
| Before | 2.8, 4.8 | 2.8, 4.0 | 1.2, 4.7 | 3.0, 4.9 |
| The first two changes | 1.9, 3.0 | 1.6, 2.6 | 0.8, 1.9 | 2.1, 3.1 |
| All three (3.5 MB/s in the first column) | 1.7, 3.1 | Never | 1.1, 2.3 | 2.1, 3.7 |

The pauses are the gain at the worst. The slower rate showed only in the first column, where it took the presses of seconds 4 to 7 from 2.7 s at worst to 1.5, and late steps from 981 to 194.
In the run with "never" the computer stalled, drivers were ready up to 20 s late, and the run failed "Ran as written". With more time to get ready, at a load of 150, that seed then took 2.9 and 5.2 s before, and 2.3 and 3.8 with all three.

On a quiet 32-core machine, `reference.toml` was cut to 14 s, with full disks of 900 MB. Three runs of each, in turn:

| | 4601f21 | 11ec31b |
|---|--:|--:|
| F8-to-rerun in the first 10 s: the median, s | 5.4, 0.74, 1.19 | 0.53, 0.55, 0.60 |
| The worst | 7.8, 2.35, 2.71 | 2.52, 2.08, 2.23 |
| The six presses after 10 s: the median | 0.76, 0.75, 0.78 | 0.79, 0.77, 0.81 |
| The largest recorder's memory, MB | 86, 82, 72 | 54, 48, 49 |

The worst is the press at time 0. Most of it passes before its room exists, while the kernel clears 128 worlds' huge pages, as it does for unrecorded rooms.

On 100 real one-core machines, at 11ec31b, the nine presses of the first 10 s had a median acknowledgement of 1.6 s and **a worst of 10 s,** of which packing was 3.9. Uplinks had by then been
made nicer, to give way to steps. Two presses at 10 and 12 s still met first bases, and were answered in 1.6 and 0.8 s. So after 6 s the least rate now triples. That was not measured by itself.

## The cost of a base

`bench/recorder/first_base.py` (now part of `checkpoint_cost.py`), in the same runs, in ms of processor time for the room, its uplink and three recorders:

| | 4601f21 | 11ec31b |
|---|--:|--:|
| A new map | 539, 555, 532 | 566, 476, 492 |
| A map that the recorders have | 340, 325, 311 | 330, 296, 302 |

**The aim was a half, and the gain is a tenth.** It came from TLS on the connection's own buffers, fewer write-backs, and buffers that are used again. Of what is left, about 200 ms is zstd, SHA-256 and AES,
and most of the rest is the kernel's: fresh pages for the first copy, the spool and the page cache, and sockets. On the fleet the tunnel costs more than all of it, so a faster and weaker compression would lose.

Keeping freed buffers first cost 20 MB a room, because `malloc_trim` leaves the end of a thread's arena alone. With one arena, a reference room takes 45 MB after four minutes, where it took 54.

## What is at risk

A room that is alone has its first base on three recorders within a second or so. In a crowd, a 40 MB world that compresses 2:1 takes up to 9 s, and pauses add up to 3 s for its machine and 3 for its recorders.
Until then its log waits too. So a machine that is lost in a room's first 15 s, or 20 if its core is full, can take all of that room's unmarked history, where it was 9 s. A press, or the room's end, sends everything at once.

## Not done

- **Not fetching the chunks that a re-run never touches.** That is about 0.2 s of a one-core re-run's 1.2. But `identical` promises that every byte of the mark is there and has
  its hash, and we would rather keep that than the time.
- **The worst presses** are those of the first two seconds, and those on the slowest hosts, where a base was not yet compressed after 7 s.
- **Bases written with `O_DIRECT`** would by estimate save a recorder 0.3 s of fresh page cache in those seconds. But a re-run would then read its 20 MB from the disk.
- **Recorders that hand out the chunks to send.** Chunks that two rooms send at once were about a tenth of the bytes, which is all that it could save.
