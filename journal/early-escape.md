# A server's loading steps leave their marks early

## The problem

Recording added over 2 ms to about a dozen of OpenArena's 18,000 steps, and we blamed a busy machine. A trace of each step showed otherwise.
All 6 such steps in ten minutes were loading a map: five at the start, and one at the change.

| Part of such a step | µs | Why |
|---|--:|---|
| [Write marks](write-marks.md), until the step escaped | 1,470 to 1,980 | An escape waited for ten looks, to be sure |
| Logging the files that were read | Up to 300 | |
| The end of the step | Up to 530 | Its marks were listed, though the whole world is then scanned |
| Escaping from a [working set](working-set.md) | 1,840 | A server's load is cut into steps of 20 ms, and two in a row passed for its usual steps |

## The choice

An escape must be sure because its scan can cost a hash. A server that calls `await_hash`, as each under `tickrec record` does, waits for the scan instead. So there:

- A step escapes after three looks, once marks have added 1 ms.
- If it then ends soon, the scan was needless. After 16 of those, one is allowed in 64 steps.
- No working set starts from the first 128 long steps in a row.

In every room, an escaped step's marks are now cleared without being listed. At the change of map that took their collection from 390 µs to 90 and 120.

## The runs

Each is `bench/servers/run openarena` on a shared 32-core machine. What marks add is the room's own estimate, from its looks. [The page of earlier figures](earlier-figures.md#dedicated-servers-in-020) has the last.

| Code | Load | Steps | Over 2 ms | The worst, ms | The change of map, ms |
|---|--:|--:|--:|--:|--:|
| Before | 50 to 75 | 18,257 | 6 | 2.4 | 2.4 |
| Early escapes, even in dense code, but none for 64 steps after a needless one | 40 to 75 | 18,283 | 1 | 2.5 | 1.9 |
| The same for ordinary code only, and marks are cleared unlisted | 40 to 90 | 18,294 | **14** | 3.0 | Not traced |
| As kept | 50 to 70 | 1,165 | 1 | 2.1 | 1.6 |
| As kept | 20 to 30 | 18,257 | 0 | 1.7 | 1.6 |
| As kept, at 77116abe | 13 to 21 | 18,271 | 1 | 2.3 | Not traced |

Minetest had 78 such steps of 18,675 before, on a far busier machine, and 15 of 18,637 at 77116abe. In runs of two minutes it had 31 before, and 15 and 22 with the third row's rule.

## What failed

- **Resting after one needless escape.** In Minetest's trace, stretches of a load were back on the late rule. We guess that this also gave the 14 above.
- **Longer waits before an escape is tried again,** for a step that was in the middle of a mark. Only 1 of about 900 escapes took over three tries, and 1 of 700 still did.

## Still open

- Three looks can all find dense code, and the estimate then jumps past 2 ms before the step can escape. That fits the 2.1 above. The 2.3 was [probably the change of map](openarena-and-2-ms.md#the-change-of-map).
- Minetest loads for over 128 steps. A working set that began in its load added up to 3.8 ms to a step, with the marks. That was not traced again on the code as kept.
