# Blocks that no pointer leads to

**Problem.** The comparison follows pointers. A game that keeps an offset or a scrambled pointer has state that it never came to.
Three patches that change only such a block, in a game that hides it in three ways, all got "No difference".

## Options

| Option | |
|---|---|
| Doubt every block that the walk does not reach | The walk skips Lua's garbage, hash tables' buckets, and all that is ignored or that only one build has |
| Mark the heap as a leak checker does, at the last step | It misses a difference that goes away again |
| Mark it after every step | On paper a scan of both worlds, against 0.02 ms for a step of Ashfall's comparison |
| **Keep each pointer's place by its target, and search backwards from the blocks that a step wrote or let go of** | Chosen |

A block is unreached if no chain of plain pointers leads to it from a global or from something that the walk compares. A pointer beyond
a vector's end does not count, and nor does the runtime's record of a mapping. Unreached blocks are paired by address or in order, and
compared by shape. Nothing tells state from a leak, so a difference is inconclusive, and `--ignore '(unreached)'` waives it.

A block that only one world has is let be until it is written. An offset to it would differ already, and otherwise every hand-over
would be in doubt, since it leaves behind what the patch's constructors allocated.

A hand-over cannot rebuild such a block either, so it is refused if one could hold a struct that the patch changes.

## Numbers

None of this runs while the two worlds are alike word for word, which most patches are until their first difference.
`comparison-bench` parts the heaps, and leaks a block in one of them at every step. These are its median CPU times for a step, in three runs on a busy machine.

| | C++ | Lua |
|---|--:|--:|
| Before | 4.9 to 7.7 ms | 5.7 to 7.2 ms |
| A new lone block makes it list all blocks, to find a partner that had lost its pointer earlier (one run) | 9.3 ms | 70 ms |
| It looks at a block as the walk lets go of it instead (one run) | 11 ms | 26 ms |
| And a Lua table's entries are known without a search, and a line whose pointers are unchanged is not entered again | 5.2 to 8.3 ms | 11 to 13 ms |

So the worst case, a heavy Lua world whose heap has parted, compares about 1.7 times as slowly. Whole re-runs hardly show it: set 5's 200
took 65.6 s of CPU time against 63.4, and a new field in worlds of over 20 MB took 0 to 6% more. That was up to 11% while the first
search also read free memory, and the maps in which the walk had already followed every pointer.

Sets 3 and 5 and the 90 everyday cases give the same answers as before, and the sets hand the same patches over.

## What went wrong

- Pairing in order alone would let a constructor's fresh block stand in for the one that the patch had changed. Equal addresses now come first.
- The runtime's own records of `mmap` were at first unreached, and refused the hand-over of a new field.
- An address that a script keeps as an integer made its block reached, though the walk did not follow it. Now it does.
- Heaps that have parted put the same leaks in another order. A game that leaked an object with members in each step was inconclusive for any
  patch that allocated differently, and its real difference went unreported. A step's new blocks that match as a set, and are not spaced alike, now count as lone.

## What is left

A leak that points to freed memory, or that has a field which the patch adds, can still make a re-run inconclusive.

A stale plain pointer, in a `std::string`, a `double` or padding, makes its target look like a bucket array: reached, and so not
compared. It takes a game that has both that and no proper pointer to the block.
