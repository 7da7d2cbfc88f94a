# Attaching a debugger to a room that has write marks

## The problem

With [write marks](write-marks.md), the game's own addresses hold only calls, and jumps to the marked copy. gdb attached to a running Brawl
hit none of its breakpoints. One that lands inside a jump would send the game anywhere.

Bringing the original code back is not enough. By the time the room runs again, gdb has set its breakpoints and remembered the bytes under them,
which are the jumps'. At its next stop it would write those into the original code.

## The options

None but the last was built.

| Option | Why not |
|---|---|
| Keep the original in place between steps | Two remappings a step, and no help to a debugger that attaches within one |
| Return into the copy, and leave the original alone | The copy's addresses would reach the stack, and from there the world and its hash |
| A process that watches for a debugger and swaps the code | It polls, and races the debugger |
| Swap the code inside a `vfork` (kept) | |

A debugger takes its breakpoints out while a child of `vfork` shares the memory, and sets them afresh afterwards. So the child swaps the code,
and the debugger puts its own books right. The room then goes on with page faults.

## Noticing in time

Reading `TracerPid` takes 28 µs with cold caches, nearly half of what recording adds to a light step. But a debugger stops the process for a while. So the room
reads it when 36 ms have passed since it last thought of it, and once a second anyway. Within a step, the timer that bounds marks runs out during the stop,
so its handler runs before the game does. [Each job thread has one too](bugs/debugger-misleads-job-thread.md). Marks are off while the world is created, when there is no timer.

## Still open

- A debugger that attaches within a step first shows an address without symbols. It is right from the first breakpoint on.
- In unoptimised code, gdb may not find the end of a function's prologue for breakpoints that are set before the first `continue`.
- Only gdb 13 was tried. Profilers do not attach in this way, and still see a copy without symbols.
