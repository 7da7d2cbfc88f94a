# Instructions that no gate sees

## The problem

A game that ran `rdtsc`, `rdtscp`, `rdrand`, `rdseed` or a raw `syscall` had its marks "saved", and they diverged. The doctor named the field, but not the cause.
Yet libraries have such instructions that never run, and a profiler runs `rdtsc` all the time and re-runs exactly. Neither may be accused.

## The options

| Option | Why not |
|---|---|
| Accuse a build that has one | It accuses code that never runs |
| Accuse a room that runs one outside an `OutsideWorld` scope | It accuses a profiler that keeps its times in `TICKREC_OUTSIDE` globals, or only prints them |
| Give `rdtsc` the room's clock | That stands still within a step, so the profiler would measure nothing |
| Record every reading | These instructions are shorter than a jump, so each needs a trap and a signal. A profiler would pay that for each zone and fill the log, and a server's own crash handler would take the signal |
| `PR_SET_TSC`, or a seccomp filter | The same signal. They also bind libc's clocks and the server's code on that thread, and neither sees `rdrand` |
| Replace the intrinsics as the game is compiled | It misses inline assembly and libraries built elsewhere, and must still choose one of the two answers above |
| **Report a reading that is seen to stay in the world** | Kept. It accuses no profiler, but misses some games |

The others were judged on paper. None both catches every game and accuses no sound one.

## The choice

`tickrec-mark` follows each reading forward, through arithmetic and local variables, until a call, a return or a meeting of two paths. In the
[marked copy](../docs/formats/marks.md#readings-of-the-processor), each store that it reaches is followed by a note of the address and the value. When the step ends,
the room reports an [obstacle](obstacles.md) if that address is in the world and still has that value. A game without such a store pays one load for each step.

Each condition spares a habit in `tests/obstacles/counter.cpp`: a total in an outside global, a timer that is freed or overwritten, and a count of slow frames
that stays at zero. So a division, a right shift and a comparison end the trail.

We first followed registers alone. That missed the usual loop round `_rdrand64_step`, since GCC passes the number through the stack.

When runs differ, the doctor names every function that has one of these instructions. It cannot tell which of them ran, so it calls them suspects,
and says nothing of them while runs agree.

## What it missed

These gave a mark that was saved and diverged, so the instructions are [now recorded](bugs/known-1-unrecorded-instructions.md).

- A raw `syscall`. Many are harmless, as a logger's `write` is, and others answer through memory.
- A reading that is returned, passed to a function, compared, converted to floating point, sent in a message, or stored in under four bytes.
- One that the same step changes again before it ends, or after which it stores another reading in the world and drops it.
- Any reading while the game runs without write marks: under a debugger, with fibres, with its own memory, or in a step in which marks are suspended.
- `cpuid`, which is neither watched nor named. Libraries use it to choose among versions that give the same result.
