# Leaving a slow disk

## The problem

A stream waits for no sync, so it kept up with a disk that took 300 ms for each. Only presses waited, and each went back to that recorder.

## The options

| Option | Outcome |
|---|---|
| Let each press find out, as before | It waits for the sync, or for 450 ms and then a spare. The stream never moves, so the next press does the same |
| Leave after one slow sync | Not built. One hiccup would make every room of that recorder send a base |
| **Leave once the recorder has timed three in a row (kept)** | It says so in its replies. The room also asks its other recorders, since storage that they share is not worth leaving |

Sixteen reference rooms used nine recorders, and one disk became slow 0.8 s before the first of 24 presses. Each cell is one run, on a computer with a load of 130 to 160.

| Presses that took over 100 ms | Before | After |
|---|--:|--:|
| Syncs of 300 ms | 11 | 1 |
| Syncs of 500 ms | 11 | 1 |

The one is the first, which came before the disk was known to be slow. Each room that leaves sends a base, less what the spare has from other rooms on its map.
