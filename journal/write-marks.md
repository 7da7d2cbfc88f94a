# Hashing a heavy step inside the step

## The problem

A step that writes a thousand pages is too much for page faults, so its room scanned the whole world in idle time. That cost 8 to 10% of
a core, grew with heap that was never used, and left steps unhashed whenever a core was busy. The scan already ran at the speed of memory.

All figures are from one shared 32-core virtual machine whose speed varied twofold within the hour, so Brawl's are rough.

## The roofline

For 1,100 scattered pages with cold caches:

| Work | µs | Of a core |
|---|--:|--:|
| Scanning all 42 MB | 2,100 | 6.3% |
| Reading only those pages at the scan's speed | 215 | 0.6% |
| Hashing them one after another | 601 | 1.8% |
| The same, prefetching the whole page that is two ahead (kept) | 365 | 1.1% |
| Hashing only the written 256-byte leaves | 76 | 0.2% |

Small leaves would save 0.9% of a core there, and less in Brawl, which changes 1.9 of the 4.6 MB that it touches. They would be a new hash in logs,
checkpoints, mirrors and patched re-runs, beside the old one for ever. They were not taken. They are the next gain for scattered writes.

## The contenders

Marks, the earlier page faults, and page faults with each page that changed in the last 8 steps left open and hashed on the spot (added in 5adee2f,
removed in e9186d2). That one had no escape, so it shows the method at its cheapest. The table has the room's recording CPU as a share of a core, from
each step's least of four plays. The uplink adds 0.2% to the first row and 1 to 1.4% to the others.

| Room | Marks | Page faults | Working set open |
|---|--:|--:|--:|
| Reference | 0.2% | 0.3% | 0.3% |
| 1,100 scattered pages | 2.3% | 8.9% | 17% |
| The same with four times the world | 3.9% | 44% | 40% |
| A sweep of 500 kB in 100 MB | 0.6% | 10% | 2.2% |
| Brawl, two trials | 5.9%, 4.8% | 5.4%, 6.4% | 3.4%, 4.4% |
| Brawl with four times the heap, unused | 4.8% | 28% | 2.2% |

| Four rooms on one core: unhashed steps of 2,040 | Marks | Page faults | Working set open |
|---|--:|--:|--:|
| Scattered | 0 | 400 | 1,136 |
| Sweep | 0 | | |
| Brawl, whose steps alone took 55 to 80% of the core | 0, 14, 25 and 58 | 30 | 0 and 0 |

Marks are the only method that is never far from the best, and they need no particular kernel. **An open working set is better for Brawl,** which
writes much the same pages in each step. A room that chose between the two as it ran would be the best of all, and was not built.

## Why a copy of the code

Marks could go in at the assembler, with prebuilt archives rewritten. That changes the build: it needs a second one to measure against, loses the archives'
debug information, must guess jump tables exactly, and cannot be undone in mid-step. So the linked library is copied instead ([the format](../docs/formats/marks.md)).

Calls stay in the original, so no address of the copy reaches a stack or a world, and a mark disturbs no register that could matter. That one property
gives the rest: the hash of a marked run can be tested against an unmarked one, a debugger gets the original code, hand-overs and controls
need no change, an older tickrec runs a newer build, and a step can leave the copy at almost any instruction. A wrong guess about a jump table
can only add a jump. An entry that is overlooked traps, and cannot write unseen.

The price is two jumps for each call, a quarter of the slow-down in a profile of Brawl, and that a debugger cannot attach to a room that has marks.

## The bound

Marks cost in proportion to a step's length, so only an escape bounds them. A limit on time alone would make a slow machine scan just when it can least afford to.
So a timer samples where the game is, and the link has noted what share of each block's instructions are marks. For Brawl that estimated 0.42 ms at the
median, where 0.67 ms was measured with hashing included. A loop that only stores takes 11 ms, 25 ms with marks, and 13 ms with the bound. Over all the trials of its last two forms, the bound let 1.5 to 2.7 ms through.

## Wrong guesses

- We saved the scratch register before each mark. In a tight loop each save then waited for the last restore, and the loop ran 7 times slower. Saving it
  only when the game changes it made that 2 to 3 times.
- We took a timer's signal to cost 5 µs, and looked every 125 to 500 µs. It costs 35 µs in this virtual machine. Now a look comes no sooner than the allowance could be spent.
- The first bound counted wall time, trusted three looks, and shrank by what the step had spent catching up. With four Brawls on a core, one escape then
  caused the next, and 21 to 25% of steps were unhashed.
- Keeping short runs of code in place, to save jumps, left no gaps for other jumps in unoptimised code. The link then tries again without.

## Still open

[Quarters](quarter-pages.md), [the working set](working-set.md) and [debuggers](attaching-a-debugger.md) came later, and deal with some of these.

- The bound is an estimate. Code that is 25 to 45% marks is given ten looks, by when they may have added 3 ms.
- Brawl escapes in steps of 10 ms or more. An escape makes the whole world stale, so on a full core it still costs unhashed steps. Protecting the pages outside the working set would mend that.
- Whole worlds are checked by the rolling audit, every 43 s for 40 MB, and not at each checkpoint.
- Reading the table takes 16 bytes for each page of the world, used or not.
