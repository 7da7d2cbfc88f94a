# A parallel loop that re-runs exactly

## The problem

An engine with a job system had to give it up, since a step ran on one thread. And a `thread_local` lay outside the world, so a restored room went wrong.
Threads could reach the world's bytes in four ways: the order of allocations, each thread's own variables, the padding that a temporary takes from its
stack, and the order of messages and locks.

## The options

| Option | Why not |
|---|---|
| Record the threads' schedule, as rr does | It needs one core, and a patch would have another schedule |
| Forbid jobs to allocate, lock or send | Ordinary C++ does these unasked, and a breach would be silent |
| A heap for each lane, for good | Memory freed in one lane is lost to the rest, and every tool that walks the heap would need to know |
| **Sixteen fixed lanes, which borrow from the one heap** | Kept |

The others were judged on paper, and not built.

A loop is cut into lanes by its count alone. Each has a stack at a fixed address, its own `errno` and `thread_local` set, and up to 64 KiB of the heap, which it gives back
at the loop's end. For anything else a job **takes its turn**: it waits for the jobs before it. That is the default at [the gates](imports-from-libc.md), so an import that
nobody thought about is slow and not wrong. The threads are the loader's, outside the game, and a re-run uses one.

## What it costs

A step of 1,024 items, in µs of wall time. Each figure is the median of 200 steps, in the worst of three runs, on a shared 32-core machine at a load of 80.

| Each item | Plain loop | One thread | Four threads |
|---|--:|--:|--:|
| Does nothing | 7 | 34 | 70 |
| Computes for 3 µs | 3,450 | 3,628 | 1,878 |
| And allocates, keeps and frees a little | 3,605 | 3,737 | 1,996 |
| One in a hundred allocates 160 kB | 4,245 | 4,667 | 3,896 |
| And sends a message | 4,256 | 4,367 | 5,449 |

The last two take their turn at once, and so run in order. Brawl sends the same messages for 1,500 steps with its loop as without.

## Finding a race

Running on threads finds one only by luck. The doctor runs the jobs backwards on one thread, which shows any that depend on the order. A shared total does not, and still
loses writes, so it also notes which bytes each job changes before its turn. That reads the world twice for each job, so a 40 MB world is watched in one step of ten.
It cannot tell an atomic from a race, which is why that finding can be allowed.

## thread_local

The sets are blocks of the world's heap, made at first use. Resetting them in each step would have been simpler, but changes what a generator or a cache does.
Drawing and `OutsideWorld` scopes get spare sets, so a logger's buffer stays out of the world. The exceptions in flight cross such scopes, and have a place of their own.

## One look-up on both sides of a scope

A compiler takes a `thread_local`'s address for a constant. A function that used one both in and out of an `OutsideWorld` scope then wrote the wrong set, and the game diverged.
We first blamed Clang. `tests/jobs/lodger.cpp` shows that GCC does it too, and one look-up can even serve different variables.

| Option | Why not |
|---|---|
| A compiler flag | We found none. LLVM merges the look-ups before it picks a model for them |
| Tell users to move the use into a function of its own | It was the rule for a day. A breach was silent |
| Compare the world's set at a scope's end, and report a change | It costs as much as a fix, and misses the world reading the scope's copy |
| One address, and the two sets change places at every scope's edge | A logger that gives its `thread_local`'s address to another thread would break, and every scope would pay |
| **The same, but only in a game that has such a function** | Kept |

Only the last was built. The loader looks for a function that both opens a scope and looks a `thread_local` up, or that returns with a scope open.
A scope's edge then compares the two sets, and exchanges the parts that differ.

## Wrong guesses

- A job's `OutsideWorld` scope first used its thread's real variables. The doctor runs one lane inside another's wait, and two then grew the same vector.
- The sets first had no type. One per-thread buffer then made a patch inconclusive, and kept every change of type from being handed over.
- Chipmunk's `cpBodySetVelocity` looks like a setter, but wakes the bodies that it touches. It stays outside Brawl's loop.

## Still open

- A job that sends a message waits. A buffer for each lane would mend that.
- A step cannot [escape from its marks](write-marks.md#the-bound) while other threads are in its code, so within a loop their cost has no bound.
- In a game whose scopes swap, another thread that keeps the address of a logger's `thread_local` finds the world's copy there.
