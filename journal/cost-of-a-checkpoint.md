# What a whole checkpoint costs

## The problem

On one-core machines the slowest presses wait for the processor time of a whole checkpoint: [a first base](young-rooms.md), or
[a heavy room's shortcut](large-shortcuts.md). The aim of halving that time was still open.

All figures are from a shared 32-core AMD EPYC virtual machine, at a load of 20 to 90. `bench/recorder/checkpoint_cost.py` runs the path over TLS.

## The roofline

A reference room's base is 40 MB, and 20 MB packed. It is sent three times and fetched once. The second column is from a profile of d517fa4.
The third is the same work in a program that does nothing else.

| Stage, in ms | Profile | Alone |
|---|--:|--:|
| zstd: packing; unpacking | 66; 8 | 45 to 50 for packing |
| The first copy of the world: filling, mapping and freeing shared memory | About 70 | 55 |
| SHA-256: in the uplink, three recorders and the re-run | 66 | 62 |
| Three recorders' files: the page cache, write-back and syncs | 66 | 33 |
| Sockets, on loopback | 58 | |
| Copies and clearing of buffers, in about ten places | 53 | |
| AES-GCM: four times at each end | 50 | 49 |
| The spool: one write and three reads | 36 | 20 for the reads |
| The uplink's page faults | 20 | |
| Hashes of pages, and the recorders' checksums | 15 | |

No stage is over a seventh of the whole, and the largest are near their floors. Cutting the world into chunks costs nothing that a profile shows.
So there is no half to be had while every copy is compressed, encrypted, checked and synced.

## What was built

1. **Four objects are hashed side by side.** One SHA-256 waits for each of its own instructions. Four at once took 7.1 ms for 21 MB, against 12.5, and two took 8.6.
   Debian's Intel IPsec library can do this, but hashed none of our 132 kB objects, so we wrote the rounds ourselves (1ecdcec). **That was [removed again](#why-our-own-hash-went).**
2. **Objects go to the spool as they are packed,** and a base's keys are read one at a time. Both used to lie in the heap all at once.
3. **A turn's objects are freed once they are in its message.** Protobuf had kept their memory.

The four builds ran at once on one core, so that all met the same neighbours. Each row adds to the one above. Cells are ms in three runs, each the median of 11 bases or 7 shortcuts.

| A first base | Uplink | Recorders, storing | Re-run |
|---|--:|--:|--:|
| d517fa4 | 206, 218, 209 | 162, 171, 157 | 65, 64, 63 |
| Hashing four | 196, 205, 204 | 148, 155, 137 | 60, 60, 58 |
| Spooling as it packs | 200, 208, 199 | 146, 157, 141 | 59, 61, 59 |
| Freeing turns | 200, 202, 193 | 147, 155, 135 | 58, 59, 57 |

| A heavy room's shortcut | Uplink | Recorders, storing | Re-run |
|---|--:|--:|--:|
| d517fa4 | 219, 238, 204 | 176, 232, 153 | 175, 198, 148 |
| Hashing four | 214, 217, 178 | 159, 182, 134 | 167, 178, 139 |
| Spooling as it packs | 183, 210, 177 | 129, 161, 115 | 160, 182, 141 |
| Freeing turns | 187, 195, 172 | 150, 142, 110 | 156, 182, 141 |

The room's 60 ms for a base, and the recorders' 30 to 50 for serving, did not change. With all three, a base cost 6 to 9% less in all, and a shortcut about 15%. A shortcut's figures
are differences of two rooms, and move by 30 ms where the code is the same, as in the recorders' last three rows. Earlier runs timed the room with its uplink, and
the room's own variation hid the gain: in some of them the new build was the slower. F8-to-rerun was not measured.

The last two changes show more clearly in memory. On [one-core machines](young-rooms.md) a fresh MB cost up to 3 ms, so they may be worth more there.

| The uplink's most private memory; its page faults | A first base | A heavy room's base and shortcut |
|---|--:|--:|
| d517fa4 | 23 MB; 6,600 | 101 MB; 26,200 |
| Spooling as it packs | 17 MB; 5,300 | 74 MB; 19,600 |
| Freeing turns | 10 MB; 3,400 | 66 MB; 17,600 |

We expected 15 ms of a base from spooling, and got none. Sending had been using the memory that packing freed, so most of the faults only moved. That led to the third change.

## Why our own hash went

It was 150 lines of processor instructions that repeat OpenSSL, in the code that names every stored byte, and it made three callers gather objects in fours.
tickrec stands on libraries, and a twentieth of a checkpoint is no reason to stop. Nearly all of the base's gain went with it: **what is kept saves a base memory, but no time that shows.**
A shortcut's uplink keeps about a tenth, by the rows above. [Another page](earlier-figures.md#other-commands) has figures without it, from a quieter computer, so they cannot be compared with these.

## Tried in probes, and not built

| Option | Result | Why not |
|---|---|---|
| AES-GCM from the IPsec library, which uses VAES | 1.3 ms for 21 MB, against 6.1: about 38 ms a base | It needs our own cipher provider inside TLS, and makes the program 12 MB larger |
| zstd 1.5.7 | A fifth sooner on all three games, for the same bytes | Debian 12 has 1.5.4 |
| Longer strides in zstd, with its literals still coded | Brawl 11 to 35% sooner, Ashfall 7 to 25%, the synthetic game no sooner | Up to 10% more bytes |
| Matches of at least 7 bytes | Brawl 47% sooner, Ashfall 7%, the synthetic game no sooner | Brawl takes 2.5% more bytes, which by estimate cost the fleet's tunnel most of that |
| Populating the first copy's memory beforehand | 39 to 45 ms to fill it, against 35 to 42 | Slower |
| Filling it with `pwrite` | 27 to 32 ms | About 7 ms. Still worth trying |
| Reading the spool through a mapping | 14 to 18 ms, against 19 to 26 | A second way to read a file, for 7 ms |
| A recorder writes a turn's objects in one call | 8.7 ms for 21 MB, against 10.9. Aligned blocks took 7.1, and `O_DIRECT` 2.6 | The first gains 1%. Aligning holds bytes back, and after `O_DIRECT` a re-run reads the disk |
| Fewer copies between TLS and protobuf | In the profile, none that could go was over 3 ms | |

## What is left

A heavy room's re-run spends about 100 ms on fresh pages, twice over: it restores the world into a file, and the game then copies nearly every page of that as it writes.
And the first shortcut on a base unpacks every key, about 25 ms, only to find that no delta is worth taking.
