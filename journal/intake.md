# One recorder's intake on many cores

## The problem

A recorder took in 274 to 413 MB/s on eight cores, and little less on one, where 700 were wanted. Its loop's thread needed 1.9 to 2.1 s for each GB, so no disk could have given more than 500 MB/s.
This is that thread, by `perf` during `bench/recorder/intake.py`, at a load of 40 on 32 cores:

| | Part | s for a GB |
|---|--:|--:|
| SHA-256, although three other threads were there for it | 23% | 0.49 |
| `pwrite` | 18% | 0.38 |
| Copies, with their page faults | 18% | 0.38 |
| `recv` | 14% | 0.29 |
| AES-GCM | 14% | 0.29 |
| Starting writeback | 7% | 0.14 |

We had taken hashing for done. But requests come in bursts, and a thread counted as busy until the loop had heard from it, so the loop hashed two fifths itself.

## Options

| Option | Judgement |
|---|---|
| **A line of two requests for each hashing thread** | Chosen. Past that the loop still hashes, which stops it reading more |
| **Lend a socket to another thread for the middle of a large frame** | Chosen. That thread never blocks, and stops a TLS record short of the frame's end, so frames, limits and replies stay on the loop. A socket is lent only if 96 kB are waiting, so a server that keeps up lends none |
| A thread for each connection, or several loops | Not built. Every small call would cross threads twice |
| TLS in the kernel | Not tried. It would still decrypt in the loop's `recv` |
| **Start writeback on a thread of its own** | Chosen. It is only advice, so nothing waits for it |
| One write for a megabyte of objects | In a small trial, 0.35 s for a GB against 0.40. Not worth a second path |
| Allocate each segment first | 0.30 against 0.40 there. The budget would have to count the unused end. Not built |
| A queue of writes for each segment | Not built. An append either fails or can be read at once, and compaction, holds and the budget rely on that |

No sync and no check has moved. A process with one core starts none of these threads, and the simulation has none.

## What it gained

Each row is one run, at a load of 40 to 70, where a thread is also slowed by its neighbours.

| | The loop, s for a GB | All threads |
|---|--:|--:|
| Before | 1.9, 2.1 | 2.5, 2.8 |
| The line, and lent sockets | 1.48 | 2.83 |
| And writeback | 1.38, 1.40 | 2.7, 2.9 |

The first two were not timed apart.

| `intake.py` | MB/s | The loop, s for a GB |
|---|--:|--:|
| Before, at a load of 25 and 40 | 413, 348 | 1.9, 2.1 |
| After, at 30 to 55 | 653, 563, 511, 587, 570 | 1.19 to 1.47 |
| After, at 12 to 18 | 564, 672, 562 | 1.39, 1.13, 1.40 |
| The same with twelve senders in place of six, at 7 | 611, 631 | 1.27, 1.35 |
| One core, before, at 25 | 361 | 2.31 |
| One core, after, at 30 and 12 | 325, 363 | 2.69, 2.42 |

**The 700 MB/s is missed.** We had expected the loop's time to fall to about 0.9 s once the computer was quiet, and it did not fall. The two versions were not timed in turns, so a cost of a few percent on one core would not show.

A second model ran five recorders over TLS on one, two and four cores, with 41 stops by SIGTERM, 19 kills, 18 pauses and 27 uplinks killed in mid-upload. All 75 presses were saved and re-ran exactly.
By reading, it found that writebacks in line kept removed files open. They no longer do.

## What stands in the way of more

Before writeback moved, the loop had 37% in `pwrite`, most of it finding pages for the cache, 13% in two copies, and 6% in the entries' checksums. At 600 MB/s the loop is busy for three quarters of the time, and more senders add little.

The next steps, in order: write an entry from its parts, without the copy that joins them; allocate segments first; and then have another thread write a request's objects into places that the loop has set aside, which count as stored only once it is done.
The disk may be next: one plain writer of a fresh file got 330 to 370 MB/s from it, and twelve got 2,400.
