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

## What is at risk

A room that stands aside sends its first base up to 3 s later. A machine that is lost then takes up to 9 s of unmarked history with it, where it took 6.

## Not done

- **Not fetching the chunks that a re-run never touches.** That is about 0.2 s of a one-core re-run's 1.2. But `identical` promises that every byte of the mark is there and has
  its hash, and we would rather keep that than the time.
- **The worst presses** are those of the first two seconds, and those on the slowest hosts, where a base was not yet compressed after 7 s.
- **Bases written with `O_DIRECT`** would by estimate save a recorder 0.3 s of fresh page cache in those seconds.
