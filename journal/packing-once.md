# Packing large builds and assets once

**The problem.** Every uplink compressed its room's whole build and all the files of its set-up, kept them in memory, and copied them to its rescue files.
On a 1 GB build a room opened in 13 to 18 s, and its uplink took 2.2 GB. 100 inserted bytes cost each recorder 220 MB, and the same 500 MB of assets in another folder cost it 250 MB.
Set-up could read 1 GiB, and a patch had to fit in 63 MiB.

All figures are single runs on a shared machine with 32 cores, at a load of 20 to 75. Each change was not timed alone unless a row says so.

## How a set-up's bytes get to be packed

4 GB may add one second to a start, so the room cannot keep a copy, and the uplink does not exist yet.

| Option | |
|---|---|
| Copy to shared memory, as before | Fresh pages alone take longer than that, and the room peaked at twice its assets. Not built larger |
| The room hashes, and the uplink reads the files again | A game may write over what it has read, and set-up's readings would then be lost. Not built |
| The room looks in the machine's store itself | It knows no settings, and links no zstd. Not built |
| A pipe to a packer | Two copies in the kernel. Not built |
| **A ring of shared memory to a packer** | Chosen. It gets the very bytes that the game did. The room peaks at 95 MB |

The price: a set-up that reads a run a second time, over 16 MiB later, gets it from the file and not from the log. If another process wrote it in between, step 0 cannot be played again.

## Where parts live

The spool is memory, and its copies are written on the uplink's own thread. With hard links, the cache may be emptied at any time, and an unsent folder is still whole by itself.
Lists of pinned parts would have needed their own eviction and their own repair after a kill.

SHA-256 of 4 GB takes about 2.5 s, so a part is found by XXH3-128. Its object still has a SHA-256. At first that was checked once for each boot or write, by a stamp in the file's time, to spare a start the reading of 1 GB from a cold disk.
But [a part that rotted kept its stamp](bugs/rotted-part.md), and cost every room that used it. Each use now reads the file whole, and checks an XXH3-128 that covers its name too.

## Cutting

| Rule | Result |
|---|---|
| A gear hash, skipping the first half of each part | 0.74 s of one profile of the packer, more than all its copying. Data that repeats has few distinct windows, so far more was scanned than the fifth that I expected |
| A filter of three bytes in SSE2, then XXH3 of 32 | With a filter of four bytes, 0.48 s. With three, and one copy less, 4 GB added 0.6 to 1.3 s to a start where it had added 0.9 to 1.4 |
| Still skipping half | 20 kB inserted changed 31 of 220 parts, since two sequences of cuts meet only by a random walk. **A quarter** is kept |

Builds under 32 MiB keep their fixed cuts, and so their ids and their speed.

**A wrong hope** was that a real engine's next build would share most parts. Two Godot builds that differ in one line share 4%: 133 of 139 MB were sent again.
The likely cause is that code and debug information hold offsets, which change everywhere. Only a delta that understands them would help. Assets, and builds that are run again, do share.

## Playing a patch on 4 GB of set-up

It took 53 s and 24 GB, since each play and each player had copies. With the runs in one memory file it takes 6.5 s and 3.9 GB.
Plays copy their records in many places, so a record keeps the reading that names the contents, and the player's file is found by that.

## Uploads

| Where the parts go | |
|---|---|
| Recorders, as a session | Listings, eviction and repair would all have to know of a session with no steps. Not built |
| Each worker | A laptop would send it a hundred times. Not built |
| **One gateway's cache** | Chosen. A lost one costs one more upload. Godot's took 3.2 s, and 0.9 s when it was there |

## What is left

- A large build that is new on its machine delays its room's first step, by 1.4 s for 1 GB on eight threads. Every message names the build's id, so that cannot simply follow.
- The packer and the game run at about the same speed, so on full cores their times add up: 4 GB then added 1.4 to 2.1 s. On a quiet machine it adds 1.0 to 1.25 s, in six starts.
  ee8e3fa6 hashed with AVX2 and moved the check of cached parts to the other threads. That took a fifth off the cutting thread's profile, but the start then had 1.2 to 1.3 s added, so it was taken back.
  Half of what was left is copying out of the ring, and the room spends as long copying into it. Stores that pass the cache, or a ring that fits in it, are next.
- A later room with a world of 500 MB costs its uplink 0.8 to 1.3 s of processor time, for an aim of 1. None of that is assets: it is the first checkpoint, which is hashed (0.3 s), spooled (0.3 s) and copied to its rescue file (0.2 s), though the recorders have it.
  Asking them first would save the last two, but a press could then not be kept while they are away.
- All workers fetch an upload from its one gateway. They could fetch from each other. A silent gateway costs 10 s.
- Code and `ASSETS` must still fit in 960 MiB, the room between the library's address and the world's. More needs a second address for libraries, in the loader, the linker scripts and the graft.
  Even then x86-64's usual code model reaches only 2 GB, for the code, its marked copy and the globals together. Godot has 24 MB of code.
- A step may still read only 512 MiB, and that is packed by each uplink.
- A press whose part is nowhere waits, and could be refused.
