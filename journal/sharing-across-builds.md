# Keeping chunks shared when a build shifts the heap

## The problem

Recorders share equal chunks of 256 KiB. Lengthening one array in a new build moved the arrays beside it by a few bytes, and left no chunk in common with the last build's rooms.

## Options

| Option | |
|---|---|
| Cut chunks by their content | A new checkpoint format beside the old for ever. A chunk would no longer be a run of pages, on which its hash and restoring on demand depend |
| A delta against the last build's base | A mark would depend on another session's objects, which the uplink would first have to fetch |
| **Start large blocks on a chunk** | Three lines in the game's allocator, and no change of format |

In a world that grows, a block of 1 MiB or more now starts at a multiple of 256 KiB. A chunk's object does not depend on its place, so such a block keeps its objects wherever it moves.

A scratch game had three arrays of 31 MB in all. Its second build lengthened two of them, and a small one, by 800 bytes. The first build's room stored 15.8 MB on each recorder,
and the second's then stored 0.15 MB, where it had stored 11.9.

## What it does not cure

A game with `heap_bytes()` is left as it was, since its heap may have no room for the gaps. Small blocks still shift, and so does any pointer to them.
