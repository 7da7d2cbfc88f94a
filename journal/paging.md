# Paging sessions out of a recorder

## The problem

A recorder had every object and piece in memory, which was 1.3% of its disk. For 4 TB of reference rooms that extrapolated to 52 GB, and 14 minutes for a restart.
[The last attempt](recorder-index.md) showed that no index of single runs can be small enough.

## Options

An earlier trial compared indexes of 170 million objects, with stub payloads.

| | A table for each session | RocksDB | LMDB |
|---|--:|--:|--:|
| Memory under writes, MB | 26 | 675 | 174 |
| Reads to find one mark's objects | 5 | 2,093 | 1,451 |
| Adding and evicting an object, µs | 0.8 | 50 | 159 |

So a session has a table. It leaves four questions, whose options were judged by reasoning.

**What keeps a paged object alive?** Its row claims the segment, and says how many bytes. Copying every session into a pack would write all history twice.

**What about objects that sessions share?** Claims would count a map once for each of its rooms, and a list of shared ids in each row would take gigabytes.
So shared objects stay in memory, in pools that rows name. A pool is held whole if a paged hold needs any of it, which can overstate the share a little.

**Which segments must a restart open?** There are 120,000, and a few hundred have anything that is not paged. A list of those in a record would need versions, and a flag in each row goes wrong when the newest row is evicted.
The first version renamed a shelved segment. But the simulated disk may keep or lose each half of an unsynced rename, so that a power cut could lose the file. An empty label beside it needs nothing of the file system.

**How does a paged session change?** Writing all its records again would put that on a press's path. So new pieces and holds are ordinary records, and a restart pages in a session that has any.
No part tracks what has changed: the pager takes a snapshot, and compares digests.

## What it gained

`paging-bench`, with 116,000 sessions, 928,000 holds, and 100 live rooms. [The page of figures](../docs/performance.md#years-of-data) has the method.

| On a computer with a load of 30 to 90 | Restart, s | Memory, MB |
|---|--:|--:|
| As first written | 8.3 to 9.9 | 794, with a fifth listed |
| Rows adopted in the order of time, and no search of the tombstones for each hold | 5.3 to 6.0 | 873, with half listed |

A quarter of the first restart was cache misses: rows came in order of id, and each claims a hundred segments. Rows of one time claim the same ones.

## What went wrong

- Every test of the recorder was run again with paging forced on. That found a call that hung on a table's line past the end of a file, and that a disk which something else had filled could no longer be compacted, since claimed files could not be cut short.
  They now can, and a restart pages in whatever claimed the end.
- The simulation found that tables, written in the room that is kept for compaction, left a keeper none for the ledger. Only tables that free a segment may now use it.
- The scrub first read paged marks as seldom as history. A claim now says whether any of it is held.

## What is left

- A claim takes 16 bytes, and a session has one for each segment that was open in its time. So memory grows with the rooms that write at once: by that count, 400 rooms would need about 600 MB more than 100.
- A room that is live for hours keeps every segment of those hours unshelved, and a restart reads all their tables.
- Paging in is done on the loop's thread, at a few microseconds for each piece. A session of eight hours holds calls up for about a tenth of a second, by that estimate.
- A gateway gets a restarted recorder's full listing at 20,000 holds a second, which is one cold read for each session.
- The ledger's watch and the registrars still have an entry in memory for each mark.
- In a large fleet a recorder announces each of its marks, and remembers that it has. `paging-bench` has one recorder, and leaves that out.

## The whole listing

The benchmark had stopped 18 s after the restart, before the scrub found its sparse files. Those now read as sound entries, and all 928,000 holds are listed. Memory then came to 997 and 1,008 MB, where we had reported 880.

We guessed at the listing, or at the heap's holes. A profile of page faults showed the recorder's own count of copies: with no other recorder in sight every hold is short, and it kept them all.
A real one does the same once its partners are lost and no gateway answers. A count now stops at 40,000 such holds, and stays with them for two minutes, since a hold is repaired only after it has been short in several counts. That took memory to 617 MB.

The restart is processor time, with no large part: a fifth for the sessions that stay in memory, a quarter for the rows, and a quarter for listing the folder three times. Listing by `readdir`, without a path for each file, took it from 6.3 and 6.3 s to 5.7 and 4.8, in turns at a load of 118.

On two cores at a load of 100 to 140, three restarts then took 4.5, 4.1 and 4.7 s, with 611 to 615 MB. It was not timed on a quiet computer. To list the folder once, and not three times, is the next step.

[Intake](intake.md) has a page of its own.
