# How a recorder stores things

## The problem

One core takes the streams of hundreds of rooms. The disk is always full and may never pass its
budget, marks pin scattered parts of old sessions, and a mark's sync must not wait for a checkpoint.
Bytes rot, syncs fail and power goes at any point.

## Options

Only the last was built. The others were ruled out by reasoning, and have no numbers.

| Option | Why not |
|---|---|
| A file for each object | Thousands of creations a second, and a sync for each object of a mark |
| SQLite, with objects inside | One file, so a mark's sync flushes every checkpoint before it; a damaged page can cost a whole tree |
| Segments with holes punched for dead objects | No compaction, but the files' lengths pass the budget, and a copy of the folder would not fit it |
| Segments and an ordered journal of changes | A lost entry changes the meaning of all later ones |
| **Segments of entries whose order means nothing** | Chosen |

Every stored thing is an entry, and something in memory keeps it alive. An object lives as long as
a piece or a hold pins it, so holding and evicting are changes to one count on one thread, and no
condemned object can be reused. Eviction writes nothing. One compactor serves objects and records,
and also handles rot in records and failed syncs, by emptying the suspect file.

The price is an index that is all in memory: 73 MB for 95,000 runs of log in 4,000 sessions.

## Two syncs, side by side or in a row

A hold needs the newest log and its own record on disk, and they are in different files.

1. Side by side (6ce0cec). A seeded test of churn on a failing disk then found damaged holds that
   had never been acknowledged: a power loss had kept the record without its log. They would have
   been shown as lost marks.
2. In a row, objects first (a25b118). Right, and the least code.
3. Side by side, and then a 40-byte receipt that nothing waits for (a401431). At a restart, a hold
   with objects missing and no receipt is ignored. Chosen.

Time to hold on three recorders that share one busy disk, in ms:

| Comparison | Side by side | In a row |
|---|---|---|
| 1 and 2 in turn, three runs, median | 1.1, 1.1, 1.1 | 1.5, 1.5, 7.0 |
| 3 and 2 in turn, three runs, median | 2.3, 2.1, 1.8 | 1.8, 1.7, 1.8 |
| 3 and 2 at the same time, two runs, median | 2.4, 3.2 | 3.4, 5.2 |
| The same, p99 | 203, 22 | 203, 56 |

Runs in turn disagreed with each other, because other work on the machine moved the figures more
than the design did. Run at the same time, under the same noise, side by side won by 1 to 2 ms. The
tail belongs to the disk.

## What went wrong

- Compaction skipped segments that would give back under 9 KiB. Every restart leaves a few stubs of
  one block each, and in the simulation they filled a 1 MB budget. Stubs are now merged.
- The share was checked before a hold's sync and not after it. The simulation had a repair arrive in
  between. `Store::advance` now decides everything again after each wait.
- After a restart, held objects were read hold by hold. With 50,000 marks that used all the 3 s that
  the first inventory waits. They are now read segment by segment.

## A departure from the first design

A session was to be protected until it had been silent for ten minutes. But every failover leaves a
silent session behind, and a recorder full of those would refuse streaming rooms for that long. So
a session that has been silent for 30 s gives way, but only when the alternative is such a refusal.
That is safe only if a room that was cut off needs nothing from the recorders, and at first it did: an
uplink whose bases outgrew its buffer shed the one that its waiting log started from. That base now stays.
