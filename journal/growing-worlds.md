# A world that grows

## The problem

A game had to say how much it would ever allocate. Too little killed a room at a map change, with 16 MB free in pieces. Too much cost CPU in
every step. An engine's `mmap` arenas were outside the world altogether.

## The choice

| Option | Result |
|---|---|
| A 4 GiB world in which a page of zeros adds nothing to the hash | A second hash beside the old one for ever, and every pass over a world would need to know where to stop. Not built |
| Treat `heap_bytes` as a limit, and grow up to it | Growth fragments differently, so a game that fits today might not. Not built |
| With no `heap_bytes`, add pages at the end | Chosen. Checkpoints already state their size, and the hash is a sum over pages, so no format changed |

The heap grows by what it lacks, rounded up to 256 KiB. Doubling would save system calls, but every new page is hashed once, used or not.
The game asks its loader through a gate, so a live room and a re-run grow in the same step by the same amount.

An arena is a block of that heap. Allocators map twice what they need and unmap the ends, so a block is freed with its last page.

## A patch must grow at the same addresses

A hand-over used to put the patch's constructors at the world's end. The original would later grow into those addresses and the patch past
them, so a game that orders things by address would differ under a patch that changes nothing. A growing world now keeps a reserve for them.

At first the reserve simply followed the constructors' own blocks. A patch with one more global then shifted every address of a new room, and
an aligned arena made the verdict inconclusive. The reserve now ends on a multiple of 2 MiB.

## What unused memory costs

Brawl with 120 MB more of untouched arena took 13.8% and 3.9% of a core to record in two runs of `capture-bench`, against 5.9% and 5.3% without.
The machine was overloaded and the controls varied as much, so that settles nothing. The first run left 6 steps unhashed.

## Still open

- A world never shrinks, and an arena that is mapped but untouched is hashed once, [as zeroes](growing-steps.md), and counts in its size. A step that maps hundreds of
  megabytes needs idle time, as one that writes them does.
- Page faults follow only the part that a room had at step 0. Without write marks, the rest is scanned after every step.
- Growing takes the kernel's lock on the address space, as `malloc` does in an unrecorded game.
- A world that has been handed over once has used its reserve.
