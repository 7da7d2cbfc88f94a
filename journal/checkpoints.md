# Checkpoints that the room never sees

## The problem

A checkpoint must show exactly one step, and copying 40 MB takes about 4 ms. A re-run starts at the
checkpoint before its window, so each second between checkpoints costs it up to 60 ms.

## Who copies

| Option | Why not |
|---|---|
| Fork | Measured in [capture](capture.md): over 2 ms |
| The tick thread copies written pages | Takes from the allowance that hashing needs, in every step |
| The scanner copies into a shared mirror | The room would wait for a frozen uplink to release the mirror, or keep two |

The last two were not built. Instead the uplink reads the live world through a read-only mapping and
hashes its own copy. A checkpoint exists when that hash equals a step's, so a torn copy cannot pass for
one, and the room's list of changed pages is only a hint. Nothing is locked, and a frozen uplink costs
the room nothing.

## How the past is kept

Shortcuts are rarely wanted, so compressing each would be wasted. Whole changed pages would not do
either: a room that writes 1,500 scattered records a step changes every page between two checkpoints.
The mirror keeps the changed words, XORed, and rebuilds a checkpoint backwards on request.

That made a checkpoint so cheap in the reference room (0.06% of a core for all of them) that the planned
interval of 2 s became 0.5 s. Heavy rooms stretch back to 2 s, at about 1.5% of a core.

## Bytes

`bench/bytes/run` at 3338b63: one reference room for 15 minutes, three copies, log included, leaving out
the first minute.

| Stored by | A checkpoint every 10 s | Every 60 s |
|---|--:|--:|
| zstd of each | 6,173 kB/s | 1,071 kB/s |
| restic | 510 | 127 |
| borg, with 64 KiB chunks | 375 | 104 |
| `zstd --patch-from` the last | 329 | 101 |
| tickrec: a base every 60 s, and shortcuts from memory | | 86 |

Most of the gain is from storing a checkpoint only once a minute, which the shortcuts make affordable.
At the same interval the format is only 15% smaller than a chain of patches, though its restore stays
bounded while the chain's grows. The run has no marks; each mark adds its shortcut.

## The size of a chunk

`bench/bytes/chunk_sizes`: the reference room's first base, and the next a minute later.

| Chunk | Objects | First base, kB | Next base, kB | Of which names, kB |
|---|--:|--:|--:|--:|
| 16 KiB | 2,464 | 20,610 | 1,213 | 190 |
| 64 KiB | 616 | 20,345 | 1,090 | 47 |
| **256 KiB** | 154 | 20,306 | 1,155 | 12 |
| 1 MiB | 39 | 20,350 | 1,423 | 3 |
| 4 MiB | 10 | 20,339 | 1,981 | 1 |

The table leaves out deltas, which help the larger sizes. 64 KiB saves 6% of a base, but every hold names
every chunk, on three recorders, and each object has an entry in their memory. So 256 KiB stayed. Only
clustered writes were measured: scattered ones change every chunk of any size, and rely on deltas.

## What it costs

The raw mirror is a whole world. With the spool's compressed base and 40 s of changes, the reference
room's recording takes about two worlds, where the aim was one and a half. Dropping unchanged chunks
from the mirror, and reading them back from the base when they first change, would close that.
