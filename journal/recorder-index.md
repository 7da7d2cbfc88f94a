# The size of a recorder's index

## The problem

A recorder's index should take at most 0.2% of its budget. The manual said 2%. `index-bench` fills a store as
a room of `reference.toml` does, and found 2.7%. **It is now 1.3%, which misses the target by six times.**

The room's shape was read from a real data folder: a run of 8.3 kB each second, a report every ten, and each minute a
checkpoint of 156 objects, ten of them new. That is 27 kB a second, so 0.2% is 53 bytes a second.

## What changed

A piece or a hold kept its whole record in memory, with 32 bytes for each object, and a pointer to each object beside
that. Objects now lie in one pool and have four-byte numbers. A piece is made again from its key and its pins, and a
hold keeps its record with numbers for ids. Nothing on disk changed.

| Heap for 963 MB of disk | Before (the parent of 6658d66) | After |
|---|--:|--:|
| No marks | 26.3 MB, 2.73% | 12.3 MB, 1.27% |
| Half of it held | 29.1 MB, 3.02% | 13.0 MB, 1.35% |

The parts were changed together, so there is no figure for each.

## What is left

By the sizes of the structures, for each second:

| | Bytes |
|---|--:|
| A run's piece: a node of the shelf, and its slot in a segment | 170 |
| Its object: id, place, counts, slot and hash table | 95 |
| Reports, a tenth of those | 27 |
| Checkpoints | 35 |

So nine tenths is the cost of knowing every one-second run by itself. An object's id and place alone are 44 bytes, and
its piece's steps and place are 24. No index that has every run in memory can get under 0.4%, counting the checkpoints.

## Options that were not built

| Option | Estimate | Why not yet |
|---|--:|---|
| One record and one node for a minute of runs | 0.6% | A new kind of entry, and still a miss |
| Merge old runs into one object | 0.2% | It writes all log twice, and recorders would no longer have the same objects, which fetching from any holder and repair rely on |
| Evict when the index is too large | 0.2% | It throws away five sixths of the history that the budget paid for |
| Keep each old base and its log on disk alone, in a catalogue, and read that in when someone lists its pieces | 0.15% | The way to go. See below |

With catalogues, compaction and the scrub must find a segment's owners without slots, a restart must skip what
they cover, and a fetch that no listing came before must still find its object. Holds need the same, or a full share
keeps 0.2% by itself. Counts of pins would then be partly on disk, and rule 10 rests on each being one change in memory.

## A wrong guess

The first benchmark gave each checkpoint 80 new objects, and made checkpoints look like a third of the index. A real
room has ten. Measuring real rooms' recorders by their resident memory failed too: on 45 MB of disk, buffers hid the index.
