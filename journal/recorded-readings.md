# Files, rand and the clock

## The problem

Every engine that was tried read a config and a map, wrote a log, and called `rand()` and `time()`. Each call had to be rewritten.

## Where a file's content goes

| Option | Result |
|---|---|
| Into the world, when it is opened | A re-run from before that step still needs it, and a large archive would be copied whole. Not built |
| Into the build, as assets | The build's id would change with a config file, and a step's reads come too late. Not built |
| The bytes that were read, in the step's record | Chosen |

A reading is in shared memory before the game has it, so a step that crashes on a file crashes again. Large ones become objects of the log's piece,
which holds, repair and export already carry. Those of set-up join the build's piece, because every patched re-run opens the room again
and a late mark holds no log of step 0.

We first recorded whole blocks of 16 KiB. A game that read a line and 300 bytes in each step, from three open files, then logged 48 KiB a step, and a
test of 36,000 steps ran out of time. Runs now start at 512 bytes and double.

## No more than the game read

Those runs, and libc's own buffer of 4 KiB, put a file's other lines into the recording, secrets among them.

| Option | Why not |
|---|---|
| Log each read exactly, as it comes | A header of some 40 bytes for each `getc` would fill a step's 48 MiB with a file of one |
| Log at the step's end | A step that crashes would lack its readings |
| **Log a run first, and cut it to what was taken** | Kept |

A run is cut when its file is closed, at the next other reading, or at the step's end. libc is given only what the running call needs: a line for `fgets`, the count for `fread`,
and otherwise one byte. A `std::ifstream` does not say what it needs, and is given a line.
The price is that a patch which reads further in a small file is now inconclusive, where the first run often had it all.

## A patch

Readings are filed by what was asked, and not by order, so a patch may read in other pieces. Anything else makes the verdict inconclusive. Answering
"no such file" would have called a patch harmless that reads a new config. Using another step's reading would guess that the file had not changed.

A re-run writes nothing, so a patch that saves something else and loads it later would be given the original's save. Each step therefore logs a digest
of what it did to each file, and a patch that departs from that may not read the file again. At first any new file also spoilt every folder's listing, so
a patch that only added a log got no verdict. Listings now go by the folder's name.

One guess remains: a file or folder that only the patch creates is taken to open.

## Links, and files from before the window

A tester got three wrong answers. Files went by name, so a link hid a change: a live step got stale bytes, and a patch got "No difference".
Dropping a step's answers at any write would leave every patch that logs more without a verdict. So a live step looks once at each path that it uses,
logs those that are links, and takes a link to be any file. The price is that a patch which changes a log and reads through a link is inconclusive.

The third was a patch that saves something else before the window. A late mark has no log of that step, so the step that reads the file logs how long ago
the game first changed it. If that was before the hand-over and the window shows no difference, the patch starts from step 0, or is inconclusive.
The log cannot know of a file that only the patch writes. So if the window reads files, the trial of a room's early steps goes on through it, where that is cheap.

## Streams

Wrapping all of `<stdio.h>` would take about eighty functions. A gate already swapped stand-ins for the three standard streams, so it now does so for 64 more,
each a `fopencookie` stream. Those are made anew for each call from an offset and two flags in the world. A restored process cannot then differ, and a log's
text is in no world.

## The clock

A clock that counts steps needs no log, but drifts from the time of day whenever a room pauses. One reading for each call would make a patch that adds a
timestamp shift all later times. So there is one reading for each step, logged even if the game never looks, so that a patch may. A step that looks 100,000 times is
taken to be waiting, and time then passes.

`rand()` needs no log. Its state is a global of the world, and is compared like any other.

## What a read costs

The tick thread's CPU for a step that reads one cached file: the median, and the worst, of five such steps on a very busy machine.
A room with recording off also keeps each answer for the step, so its column is more than a plain `fread` costs.

| Read | Recording off | Recorded |
|---|--:|--:|
| 64 KiB | 0.15 ms, 0.27 | 0.23 ms, 0.51 |
| 1 MiB | 0.63 ms, 1.98 | 0.88 ms, 1.98 |
| 16 MiB | 18.6 ms, 19.9 | 27.2 ms, 34.6 |

Most of the last row was new pages: one set for the answers, and one in shared memory. A long run is now dropped once the game has it, and comes back from the log if
the step reads it again.
A step that reads 16 MiB then took 12 to 16 ms recorded, against 19 to 28 before, and 3 to 5 ms with recording off. Those are medians of five steps, in three runs at a load of 110.
Mapping the shared pages in one call, with `MADV_POPULATE_WRITE`, gained nothing: 17 to 20 ms against 15 to 19, in six runs each.
Exact reads cost text a little: `fgets` over 1 MiB went from 2.6 to 6.3 ms.

## Still open

- Copying a reading to shared memory is on the tick thread. A step that loads a map of many megabytes passes the 2 ms. Another thread could copy it,
  but a step that crashes on its map would then lack the map.
- A step that is killed while it reads a file keeps the rest of that run.
- A patch that changes the step in which a map is loaded is inconclusive.
- A `std::ofstream` that the world keeps has its buffer there, so [a patch to its text is inconclusive](remaining-limits.md).
- A room that takes a world over has no readings of set-up.
